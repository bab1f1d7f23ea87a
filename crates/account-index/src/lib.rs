//! The index from an account to its payments in the finalized chain, for statements.
//!
//! It is derived from the stored blocks, in the background, and is rebuilt whenever it is lost or in
//! doubt. A page is never incomplete: it ends before a block that can be neither looked up nor read.
//! Read [`AccountIndex`] first.

mod directory;
mod entry;
mod error;
mod failure_history;
mod file_checks;
mod index;
mod page;
mod panic_isolation;
mod pruning;
mod store;

pub use error::IndexError;
pub use index::AccountIndex;
