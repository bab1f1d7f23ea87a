//! The addresses that a node advertises, signed by its identity key.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use slotfin_types::{Hash, NodeIdentity, UnixMs, hash_parts, text::split_address};
use ssz::Encode as _;
use ssz_derive::{Decode, Encode};

/// The most addresses in a record.
pub(crate) const MAX_ADVERTISED_ADDRESSES: usize = 4;
/// The longest host name, a colon and a port.
const MAX_ADDRESS_BYTES: usize = 259;

slotfin_types::define_list_limit!(address_list, MAX_ADVERTISED_ADDRESSES);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct AddressRecord {
    pub identity: NodeIdentity,
    /// The signer's clock.
    pub sequence: UnixMs,
    /// Each is `host:port` in ASCII.
    #[ssz(with = "address_list")]
    addresses: Vec<Vec<u8>>,
    signature: [u8; 64],
}

/// Fails unless `addresses` fit into a record, and another node can dial each.
pub fn check_advertised_addresses(addresses: &[String]) -> Result<(), String> {
    if addresses.len() > MAX_ADVERTISED_ADDRESSES {
        let count = addresses.len();
        return Err(format!("has {count} addresses, expected at most {MAX_ADVERTISED_ADDRESSES}"));
    }
    addresses.iter().try_for_each(|address| {
        if address.len() > MAX_ADDRESS_BYTES || split_address(address).is_none() {
            Err(format!("has {address:?}, expected host:port in at most {MAX_ADDRESS_BYTES} bytes"))
        } else if address.parse().is_ok_and(|it: std::net::SocketAddr| it.ip().is_unspecified()) {
            Err(format!("has {address:?}, expected an address that other nodes can dial"))
        } else {
            Ok(())
        }
    })
}

impl AddressRecord {
    /// `key` is that of `identity`.
    pub fn sign_addresses(
        (identity, key): (NodeIdentity, &Ed25519KeyPair),
        chain_id: &Hash,
        sequence: UnixMs,
        addresses: &[String],
    ) -> Self {
        let addresses = addresses.iter().map(|address| address.clone().into_bytes()).collect();
        let mut record = Self { identity, sequence, addresses, signature: [0; 64] };
        let signature = key.sign(&record.compute_digest(chain_id).0);
        record.signature.copy_from_slice(signature.as_ref());
        record
    }

    fn compute_digest(&self, chain_id: &Hash) -> Hash {
        let (sequence, addresses) = (self.sequence.to_le_bytes(), self.addresses.as_ssz_bytes());
        hash_parts(&[b"slotfin/addresses/v1", &chain_id.0, &self.identity.0, &sequence, &addresses])
    }

    pub fn list_addresses(&self) -> Vec<String> {
        self.addresses.iter().map(|bytes| String::from_utf8_lossy(bytes).into()).collect()
    }

    /// Whether the record is well formed, and its identity has signed it for `chain_id`.
    pub fn is_valid(&self, chain_id: &Hash) -> bool {
        let public_key = UnparsedPublicKey::new(&ED25519, &self.identity.0);
        check_advertised_addresses(&self.list_addresses()).is_ok()
            && public_key.verify(&self.compute_digest(chain_id).0, &self.signature).is_ok()
    }
}
