//! Address records: how nodes learn where the other members listen.
//!
//! A node sends its own record to each peer that connects. It requests other records only for the
//! members with which it has no session, from one peer at a time. So no record is flooded.

mod book;
mod exchange;
mod policy;
mod record;
#[cfg(test)]
mod tests;

pub use book::SavedAddresses;
pub(crate) use book::{AddressBook, KnownAddresses};
pub(crate) use exchange::{
    AddressExchange, AddressState, MAX_MESSAGE_BYTES, OpenExchange, ReturnedRecord,
    request_missing_records,
};
pub use policy::{AddressSettings, find_private_network, parse_literal_host};
pub(crate) use policy::{UnprovenSchedule, compute_dial_interval, is_address_allowed};
pub(crate) use record::MAX_ADVERTISED_ADDRESSES;
pub use record::check_advertised_addresses;
