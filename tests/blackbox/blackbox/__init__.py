"""A client and checker for slotfin, written from its documentation alone."""
