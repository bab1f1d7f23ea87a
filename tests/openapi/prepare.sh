#!/usr/bin/env bash
# Installs Schemathesis and OpenAPI Generator.
set -euo pipefail
cd "$(dirname "$0")"
python3 -m venv .venv
.venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements.txt
