//! Transactions, lanes, signer sets and the issuer.

mod network;
mod property;
mod records;
mod reference;
mod rules;
mod selection;
