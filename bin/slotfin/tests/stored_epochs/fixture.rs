//! A copy of the fixture, whose node `north` has 60 validators and 90% of stake. `south` is wiped.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt as _,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use serde_json::Value;
use slotfin_crypto::{EpochKeys, NodeSecrets, StandInProver, ValidatorKeys};
use slotfin_storage::{EpochStore, RealDisk};
use slotfin_testkit::{ReservedPort, reserve_ports};
use slotfin_types::*;

use crate::support::{ChildGuard, assert_output, create_command, fetch_json, wait_until};

/// The tip is the terminal block of epoch 1.
pub const TIP_HEIGHT: u64 = 7;
const TIP_ROOT: &str = "241a96c792baca0fe3c9b9cb2ca767eece4e89c8b961c2f3a8a3099b089db671";
/// The number of validators of `north` in the smallest quorum.
pub const QUORUM_SIZE: usize = 45;

pub fn get_source_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/6266c6c/.")
}

pub struct Fixture {
    directory: tempfile::TempDir,
    ports: Vec<ReservedPort>,
}

impl Fixture {
    pub fn new() -> Self {
        let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(None, 4).unwrap());
        let (source, path) = (get_source_directory(), directory.path());
        assert!(Command::new("cp").arg("-R").args([&source, path]).status().unwrap().success());
        let status = Command::new("tar").args(["-xzf", "data.tar.gz"]).current_dir(path).status();
        assert!(status.unwrap().success());
        for name in ["north.key", "south.key", "payer.wallet"] {
            let key_path = path.join(format!("{name}.json"));
            fs::set_permissions(key_path, Permissions::from_mode(0o600)).unwrap();
        }
        for name in ["north.toml", "south.toml"] {
            let mut config = fs::read_to_string(path.join(name)).unwrap();
            for (port, reserved) in [28310, 28311, 29310, 29311].iter().zip(&ports) {
                config = config.replace(&format!(":{port}\""), &format!(":{}\"", reserved.port));
            }
            fs::write(path.join(name), config).unwrap();
        }
        Self { directory, ports }
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_url(&self, name: &str) -> String {
        format!("http://127.0.0.1:{}", self.ports[usize::from(name == "south")].port)
    }

    /// Null without an answer.
    pub fn fetch_route(&self, name: &str, route: &str) -> Value {
        fetch_json(&format!("{}{route}", self.get_url(name)), None).unwrap_or_default()
    }

    pub fn start_ready_node(&self, name: &str) -> ChildGuard {
        if name == "north" {
            // The node detects that its files are copies, and it has no intact peer.
            let arguments = format!("accept-checkpoint {TIP_ROOT} --config north.toml");
            assert_output(self.get_directory(), &arguments, 0, "");
        }
        let arguments = format!("node --config {name}.toml --log-filter warn");
        let node = ChildGuard::spawn(&mut create_command(self.get_directory(), &arguments));
        wait_until(|| self.fetch_route(name, "/v1/status")["sync_state"] == "ready");
        node
    }

    pub fn open_disk(&self) -> Arc<RealDisk> {
        Arc::new(RealDisk::new(self.get_directory().join("data/north")))
    }

    pub fn load_sets(&self) -> ValidatorSets {
        let text = fs::read_to_string(self.get_directory().join("genesis.json")).unwrap();
        let sets = Arc::new(ChainSpec::from_json(&text).unwrap()).into();
        EpochStore::from_disk(self.open_disk()).load_handovers(&sets).unwrap();
        sets
    }
}

/// Signs, with the keys of `north`, proofs by which the next slot finalizes a terminal block.
pub struct ProofBuilder {
    spec: Arc<ChainSpec>,
    secrets: NodeSecrets,
    prover: StandInProver,
    pub vote: Vote,
}

impl ProofBuilder {
    /// For the terminal block of `epoch`.
    pub fn new(fixture: &Fixture, epoch: Epoch) -> Self {
        let sets = fixture.load_sets();
        let spec = sets.get_for_epoch(epoch).unwrap();
        let source = sets.get_for_epoch(epoch + 1).unwrap().terminal_vote.unwrap().source;
        let keys = EpochKeys::new(sets, ValidatorKeys::from_trusted_genesis(&spec).unwrap());
        Self {
            spec,
            secrets: NodeSecrets::read_file(&fixture.get_directory().join("north.key.json"))
                .unwrap(),
            prover: StandInProver::new(Arc::new(keys), ProverProfile::Test),
            vote: Vote { source, target: Checkpoint { round: source.round + 2, ..source } },
        }
    }

    pub fn sign_votes(
        &self,
        vote: Vote,
        signers: impl IntoIterator<Item = usize>,
    ) -> PartialCertificate {
        let votes = self.secrets.sign_votes(&self.spec, NodeIndex(0), vote);
        votes.select_signers(&Bitfield::from_iter(signers)).unwrap().into_inner()
    }

    /// A proof with an empty repeat for each signer.
    pub fn prove_votes(&self, signers: impl IntoIterator<Item = usize>) -> PartialCertificate {
        let votes = Verified::assume_verified(self.sign_votes(self.vote, signers));
        let mut piece = self.prover.prove_votes(&[votes], 1.0).unwrap().into_inner();
        let Signatures::Proof(proof) = &mut piece.signatures else { unreachable!() };
        let validators = piece.signers.iter().map(|index| ValidatorIndex(index as u32));
        proof.repeats.extend(validators.map(|validator| Repeat { validator, extra_count: 0 }));
        piece
    }

    /// Its first piece is one vote with an invented source.
    pub fn build_poisoned_proof(&self) -> Certificate {
        let source = Checkpoint { root: Hash([0x66; 32]), ..self.vote.source };
        let false_vote = self.sign_votes(Vote { source, ..self.vote }, [QUORUM_SIZE]);
        Certificate { pieces: vec![false_vote, self.prove_votes(0..QUORUM_SIZE)] }
    }

    /// Each of `piece_count` pieces alone is a quorum.
    pub fn build_redundant_proof(&self, piece_count: usize) -> Certificate {
        let pieces = (0..piece_count).map(|index| self.prove_votes(0..QUORUM_SIZE + index));
        Certificate { pieces: pieces.collect() }
    }

    /// The quorum needs each of `piece_count` pieces.
    pub fn build_fragmented_proof(&self, piece_count: usize) -> Certificate {
        let ranges = (1..piece_count).map(|end| end - 1..end);
        let ranges = ranges.chain(std::iter::once(piece_count - 1..QUORUM_SIZE));
        Certificate { pieces: ranges.map(|signers| self.prove_votes(signers)).collect() }
    }
}
