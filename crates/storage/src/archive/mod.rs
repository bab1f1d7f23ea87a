//! Archives: the finalized history as immutable files that any static HTTP server can serve.
//!
//! An archive depends on no data directory: its blocks hold every key in full, and each of its files
//! ends with a finality proof. `docs/archives.md` describes the format, which is frozen.

mod coverage;
mod export;
mod format;
mod reader;
mod receipts;
mod source;

pub use coverage::{ArchiveCoverage, CoverageReport};
pub use export::{ExportReport, ExportSetup, export_archive};
pub use format::ArchiveIndex;
pub use reader::{Archive, ArchiveFile};
pub use source::ArchiveSource;
