//! The transport between nodes.

mod fault;

pub use fault::LinkFault;
