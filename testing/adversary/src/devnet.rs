//! The adversary of a node process. It derives the public devnet keys itself, so a node never hands
//! its secret keys to an interceptor.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use slotfin_core::{InterceptorFactory, SigningKeys};
use slotfin_crypto::{
    IdentityKey, NodeSecrets, WalletKey, is_devnet_identity, verify_identity_signature,
};
use slotfin_mempool::BatchKeys;
use slotfin_types::{
    ChainSpec, Epoch, Hash, NodeIdentity, NodeIndex, PartialCertificate, Payment, Proposal,
    SignedProposal, ValidatorIndex, ValidatorSets, Verified, Vote,
};

use crate::{Adversary, AdversaryKeys};

/// The number of validator keys that the changes of one scenario may introduce.
const MAX_SEARCHED_KEYS: usize = 1 << 17;

struct DevnetKeys {
    sets: ValidatorSets,
    node: NodeIndex,
    /// Derived at the first use in each epoch, because most nodes stay honest.
    secrets: Mutex<BTreeMap<Epoch, Arc<NodeSecrets>>>,
}

/// The keys that `spec` assigns to `node`. Those that a change has introduced have consecutive
/// derivation indexes above the validators of genesis.
fn derive_secrets(spec: &ChainSpec, node: NodeIndex) -> NodeSecrets {
    let validators = spec.membership.get_validators(node);
    let (Some(member), Some(first)) = (spec.set.get_member(node), validators.first()) else {
        return NodeSecrets::derive_devnet(node, &[]);
    };
    let identity_index = (0..NodeIndex::OBSERVER.0)
        .map(NodeIndex)
        .find(|index| is_devnet_identity(*index, &member.identity))
        .expect("a Byzantine node has a devnet identity");
    let (public_key, genesis_validators) =
        (spec.set.validators[first.to_usize()].public_key, &spec.genesis.validators);
    let is_first_key = |index: &u32| {
        let secrets = NodeSecrets::derive_devnet(node, &[ValidatorIndex(*index)]);
        secrets.compute_public_keys()[0].0 == public_key
    };
    let mut indexes = Vec::from_iter(
        (0..)
            .zip(genesis_validators)
            .filter(|(_, entry)| entry.node == node)
            .map(|(index, _)| index),
    );
    if !indexes.first().is_some_and(is_first_key) {
        let first_index = (genesis_validators.len() as u32..)
            .take(MAX_SEARCHED_KEYS)
            .find(is_first_key)
            .expect("a Byzantine node has devnet validator keys");
        indexes = (first_index..).take(validators.len()).collect();
    }
    NodeSecrets::derive_devnet(
        identity_index,
        &Vec::from_iter(indexes.into_iter().map(ValidatorIndex)),
    )
}

impl DevnetKeys {
    fn get_secrets(&self, spec: &ChainSpec) -> Arc<NodeSecrets> {
        let derive = || Arc::new(derive_secrets(spec, self.node));
        self.secrets.lock().entry(spec.epoch).or_insert_with(derive).clone()
    }

    fn get_spec(&self, epoch: Epoch) -> Arc<ChainSpec> {
        self.sets.get_for_epoch(epoch).unwrap_or_else(|| self.sets.get_latest())
    }
}

impl SigningKeys for DevnetKeys {
    fn sign_votes(&self, vote: Vote) -> Verified<PartialCertificate> {
        let spec = self.get_spec(vote.target.round.to_epoch());
        self.get_secrets(&spec).sign_votes(&spec, self.node, vote)
    }

    fn sign_proposal(&self, proposal: Proposal) -> Option<Verified<SignedProposal>> {
        let spec = self.get_spec(proposal.get_epoch());
        self.get_secrets(&spec).sign_proposal(&spec.chain_id, proposal)
    }
}

impl BatchKeys for DevnetKeys {
    fn sign_batch(&self, signing_root: &Hash) -> [u8; 64] {
        let secrets = self.get_secrets(&self.sets.get_latest());
        IdentityKey::from_seed(secrets.get_identity_seed()).sign_root(signing_root)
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
        let chain_id = self.sets.get_latest().chain_id;
        wallet.sign_payment(&chain_id, recipient, amount, expiry_slot, reference)
    }
}

/// Creates the [`Adversary`] of a devnet node, which its fault file controls.
pub fn create_devnet_factory() -> InterceptorFactory {
    InterceptorFactory(Arc::new(|sets, node| {
        let keys = DevnetKeys { sets: sets.clone(), node, secrets: Mutex::default() };
        Arc::new(Adversary::new(sets.clone(), node, Arc::new(keys)))
    }))
}
