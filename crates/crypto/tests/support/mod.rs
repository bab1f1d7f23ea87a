//! A network with real keys, for tests and benchmarks.

use slotfin_crypto::NodeSecrets;
use slotfin_types::{
    ChainSpec, Checkpoint, Genesis, Hash, NodeIndex, PartialCertificate, Round, ValidatorIndex,
    Verified, Vote,
};

pub const VOTE: Vote = Vote {
    source: Checkpoint { round: Round(0), root: Hash([1; 32]) },
    target: Checkpoint { round: Round(2), root: Hash([2; 32]) },
};

pub struct Network {
    pub spec: ChainSpec,
    pub secrets: Vec<NodeSecrets>,
}

impl Network {
    pub fn new(node_count: u32, validators_per_node: u32) -> Self {
        let validators: Vec<_> =
            (0..node_count * validators_per_node).map(ValidatorIndex).collect();
        let secrets: Vec<_> = (0..)
            .zip(validators.chunks(validators_per_node as usize))
            .map(|(node, hosted)| NodeSecrets::derive_devnet(NodeIndex(node), hosted))
            .collect();
        let hosts = validators.iter().map(|index| (NodeIndex(index.0 / validators_per_node), 1));
        let mut genesis = Genesis::without_keys(node_count as usize, hosts);
        let keys = secrets.iter().flat_map(NodeSecrets::compute_public_keys);
        for (validator, (public_key, proof)) in genesis.validators.iter_mut().zip(keys) {
            (validator.public_key, validator.proof_of_possession) = (public_key, proof);
        }
        Self { spec: ChainSpec::new(genesis).expect("the genesis is valid"), secrets }
    }

    pub fn sign_votes(&self, node: u32) -> Verified<PartialCertificate> {
        self.secrets[node as usize].sign_votes(&self.spec, NodeIndex(node), VOTE)
    }
}
