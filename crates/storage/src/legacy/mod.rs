//! The file formats that only earlier releases wrote. They are read in place, and never converted.
//! The fixtures of `bin/slotfin/tests` hold each of them.
//!
//! Older forms of a current record are decoded beside it: see `snapshot`, `node_record` and `watermarks`.
//! `chain::linkage` derives the `gap-parents` that earlier releases lack.

pub(crate) mod intake_record;
pub(crate) mod sorted_index;
pub(crate) mod ssz_body;
