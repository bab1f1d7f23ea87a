"""Tests of the client and the checks. They start no network."""
