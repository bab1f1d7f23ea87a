//! The adversary of a node process. It derives the public devnet keys itself, so a node never hands
//! its secret keys to an interceptor.

use std::sync::{Arc, OnceLock};

use slotfin_core::{InterceptorFactory, SigningKeys};
use slotfin_crypto::{IdentityKey, NodeSecrets, WalletKey, verify_identity_signature};
use slotfin_mempool::BatchKeys;
use slotfin_types::{
    ChainSpec, Hash, NodeIdentity, NodeIndex, PartialCertificate, Payment, Proposal,
    SignedProposal, Verified, Vote,
};

use crate::{Adversary, AdversaryKeys};

struct DevnetKeys {
    spec: Arc<ChainSpec>,
    node: NodeIndex,
    /// Derived at the first use, because most nodes stay honest.
    secrets: OnceLock<NodeSecrets>,
}

impl DevnetKeys {
    fn get_secrets(&self) -> &NodeSecrets {
        let validators = self.spec.membership.get_validators(self.node);
        self.secrets.get_or_init(|| NodeSecrets::derive_devnet(self.node, validators))
    }
}

impl SigningKeys for DevnetKeys {
    fn sign_votes(&self, vote: Vote) -> Verified<PartialCertificate> {
        self.get_secrets().sign_votes(&self.spec, self.node, vote)
    }

    fn sign_proposal(&self, proposal: Proposal) -> Option<Verified<SignedProposal>> {
        self.get_secrets().sign_proposal(&self.spec.chain_id, proposal)
    }
}

impl BatchKeys for DevnetKeys {
    fn sign_batch(&self, signing_root: &Hash) -> [u8; 64] {
        IdentityKey::from_seed(self.get_secrets().get_identity_seed()).sign_root(signing_root)
    }

    fn verify_batch(
        &self,
        origin: &NodeIdentity,
        signing_root: &Hash,
        signature: &[u8; 64],
    ) -> bool {
        verify_identity_signature(origin, signing_root, signature)
    }
}

impl AdversaryKeys for DevnetKeys {
    fn sign_payment(&self, wallet: &WalletKey, payment: Payment) -> Payment {
        let Payment { recipient, amount, expiry_slot, reference, .. } = payment;
        wallet.sign_payment(&self.spec.chain_id, recipient, amount, expiry_slot, reference)
    }
}

/// Creates the [`Adversary`] of a devnet node, which its fault file controls.
pub fn create_devnet_factory() -> InterceptorFactory {
    InterceptorFactory(Arc::new(|spec, node| {
        let keys = DevnetKeys { spec: spec.clone(), node, secrets: OnceLock::new() };
        Arc::new(Adversary::new(spec.clone(), node, Arc::new(keys)))
    }))
}
