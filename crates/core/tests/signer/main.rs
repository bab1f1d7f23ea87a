//! The signer enforces R5 whatever the replica requests.
#![allow(clippy::unwrap_used)]

mod lock_damage;

use std::sync::{Arc, mpsc};

use slotfin_core::{
    AuditSink, Signer, SignerError, SigningKeys, detect_rollback, format_audit_line,
};
use slotfin_replica::{ReplicaInput, SignRequest};
use slotfin_storage::{CertifiedCheckpoint, ChainStore, DataDirectory, MemoryDisk};
use slotfin_types::{
    BlockHeader, BlsSignature, Certificate, ChainSpec, Checkpoint, DataLoss, Genesis, Hash,
    NodeIndex, PartialCertificate, Proposal, Roster, Round, Signatures, SignedProposal, Slot,
    ValidatorIndex, Verified, Vote, Watermarks,
};

const SIGNATURE: BlsSignature = BlsSignature([7; 48]);

struct ConstantKeys;

impl SigningKeys for ConstantKeys {
    fn sign_votes(&self, vote: Vote) -> Verified<PartialCertificate> {
        let (signers, signatures) = ((0..1).collect(), Signatures::Raw(vec![SIGNATURE]));
        Verified::assume_verified(PartialCertificate { vote, signers, signatures })
    }

    fn sign_proposal(&self, proposal: Proposal) -> Option<Verified<SignedProposal>> {
        Some(Verified::assume_verified(SignedProposal { proposal, signature: SIGNATURE }))
    }
}

fn open_directory(disk: &MemoryDisk) -> DataDirectory {
    let spec = ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 1)])).unwrap();
    DataDirectory::open(Arc::new(disk.clone()), &spec).unwrap()
}

fn open_audited_signer(disk: &MemoryDisk, audit_sink: AuditSink) -> Signer {
    Signer::open(&open_directory(disk), Arc::new(ConstantKeys), audit_sink).unwrap()
}

fn open_signer(disk: &MemoryDisk) -> Signer {
    open_audited_signer(disk, Box::new(|_| Ok(())))
}

fn create_vote(source_round: u64, target_round: u64, root_byte: u8) -> Vote {
    Vote {
        source: Checkpoint { round: Round(source_round), root: Hash([1; 32]) },
        target: Checkpoint { round: Round(target_round), root: Hash([root_byte; 32]) },
    }
}

fn create_proposal_request(slot: u64, manifest: Vec<u8>) -> SignRequest {
    let header = BlockHeader { slot: Slot(slot), ..BlockHeader::default() };
    let roster = Roster::default();
    SignRequest::Proposal(Box::new(Proposal {
        header,
        lock: Checkpoint::default(),
        roster,
        manifest,
    }))
}

fn release_vote(
    signer: &mut Signer,
    vote: Vote,
) -> Result<Verified<PartialCertificate>, SignerError> {
    match signer.release_signatures(Watermarks::default(), &SignRequest::Vote(vote))? {
        ReplicaInput::VotesSigned(votes) => Ok(votes),
        unexpected => panic!("{unexpected:?}"),
    }
}

#[test]
fn conflicting_messages_are_refused_before_and_after_a_power_loss() {
    let covering = Watermarks {
        source_round: Round(99),
        target_round: Round(99),
        proposal_slot: Slot(99),
        open_slot: None,
    };
    let assert_refusals = |signer: &mut Signer| {
        // A double vote, a surrounding vote, a surrounded vote and a second proposal.
        let votes = [create_vote(4, 12, 3), create_vote(2, 14, 2), create_vote(6, 8, 2)];
        let proposal = create_proposal_request(6, vec![1]);
        for request in votes.map(SignRequest::Vote).into_iter().chain([proposal]) {
            let result = signer.release_signatures(covering, &request);
            assert!(matches!(result, Err(SignerError::Refused(_))), "{request:?}");
        }
    };
    for seed in 0..16 {
        let disk = MemoryDisk::default();
        let mut signer = open_signer(&disk);
        signer
            .release_signatures(Watermarks::default(), &create_proposal_request(6, vec![]))
            .unwrap();
        release_vote(&mut signer, create_vote(4, 12, 2)).unwrap();
        assert_refusals(&mut signer);
        drop(signer);
        disk.lose_power(seed);
        let mut signer = open_signer(&disk);
        assert_refusals(&mut signer);
        release_vote(&mut signer, create_vote(12, 14, 3)).unwrap();
    }
}

#[test]
fn the_duties_that_recovery_skipped_are_saved_with_the_first_release() {
    let mut signer = open_signer(&MemoryDisk::default());
    let skipped = Watermarks {
        source_round: Round(0),
        target_round: Round(11),
        proposal_slot: Slot(5),
        open_slot: Some(Slot(7)),
    };
    signer.release_signatures(skipped, &create_proposal_request(6, vec![])).unwrap();
    assert_eq!(signer.get_watermarks(), Watermarks { proposal_slot: Slot(7), ..skipped });
    assert!(release_vote(&mut signer, create_vote(4, 10, 2)).is_err());
}

#[test]
fn nothing_is_released_after_a_failed_fsync_or_audit_line() {
    let disk = MemoryDisk::default();
    let mut signer = open_audited_signer(&disk, Box::new(|_| anyhow::bail!("the disk is full")));
    assert!(matches!(release_vote(&mut signer, create_vote(4, 6, 2)), Err(SignerError::Audit(_))));
    disk.fail_after(0);
    assert!(matches!(
        release_vote(&mut signer, create_vote(4, 8, 2)),
        Err(SignerError::Storage(_))
    ));
}

#[test]
fn prepared_votes_change_no_watermark_and_open_only_with_their_own_release() {
    let mut signer = open_signer(&MemoryDisk::default());
    let [losing_vote, winning_vote] = [2, 3].map(|root_byte| create_vote(4, 6, root_byte));
    let [losing, winning] =
        [losing_vote, winning_vote].map(|vote| signer.prepare_votes(vote).unwrap());
    assert_eq!(signer.get_watermarks(), Watermarks::default());

    let released = release_vote(&mut signer, winning_vote).unwrap();
    assert_eq!(losing.release(&released), None);
    assert_eq!(winning.release(&released), Some(released));
    assert!(signer.prepare_votes(losing_vote).is_none());
    assert!(release_vote(&mut signer, losing_vote).is_err());
}

#[test]
fn only_a_release_writes_an_audit_line_which_has_the_documented_fields() {
    let (sender, lines) = mpsc::channel();
    let record_line =
        move |request: &_| Ok(sender.send(format_audit_line(&[ValidatorIndex(0)], request))?);
    let mut signer = open_audited_signer(&MemoryDisk::default(), Box::new(record_line));
    signer.prepare_votes(create_vote(4, 6, 3)).unwrap();
    release_vote(&mut signer, create_vote(4, 6, 2)).unwrap();
    let (source_root, target_root) = ("01".repeat(32), "02".repeat(32));
    let expected = serde_json::json!({
        "kind": "vote", "validators": [0], "slot": 3, "head": target_root,
        "source_round": 4, "source_root": source_root,
        "target_round": 6, "target_root": target_root,
    });
    assert_eq!(lines.try_iter().collect::<Vec<_>>(), [format!("{expected}\n")]);
}

#[test]
fn a_release_needs_no_disk_access_after_its_watermarks_were_saved() {
    let disk = MemoryDisk::default();
    let mut signer = open_signer(&disk);
    let watermarks =
        Watermarks { source_round: Round(4), target_round: Round(6), ..Watermarks::default() };
    signer.save_watermarks(watermarks).unwrap();
    disk.fail_after(0);
    assert!(release_vote(&mut signer, create_vote(4, 6, 2)).is_ok());
    assert!(matches!(
        release_vote(&mut signer, create_vote(4, 8, 2)),
        Err(SignerError::Storage(_))
    ));
    drop(signer);
    disk.lose_power(0);
    let result = release_vote(&mut open_signer(&disk), create_vote(4, 6, 3));
    assert!(matches!(result, Err(SignerError::Refused(_))));
}

/// Releases the vote of round 6 from round 4, and returns the signer with the chain's store.
fn vote_in_round_6(directory: &DataDirectory) -> (Signer, ChainStore) {
    let mut signer = Signer::open(directory, Arc::new(ConstantKeys), Box::new(|_| Ok(()))).unwrap();
    release_vote(&mut signer, create_vote(4, 6, 1)).unwrap();
    (signer, ChainStore::open(directory).unwrap().0)
}

fn save_lock_of_round_6(store: &mut ChainStore) {
    let root = store.get_reader().get_tip().compute_root();
    let certificate = Arc::new(Certificate { pieces: Vec::new() });
    let lock =
        CertifiedCheckpoint { checkpoint: Checkpoint { round: Round(6), root }, certificate };
    store.save_lock(&lock, &[]).unwrap();
}

#[test]
fn a_confirm_vote_needs_an_fsync_only_without_its_lock_and_is_never_surrounded() {
    for (seed, has_lock) in (0..16).zip([false, true].into_iter().cycle()) {
        let disk = MemoryDisk::default();
        let (mut signer, mut store) = vote_in_round_6(&open_directory(&disk));
        if has_lock {
            save_lock_of_round_6(&mut store);
        }
        let sync_count = disk.get_sync_count();
        release_vote(&mut signer, create_vote(6, 7, 1)).unwrap();
        assert_eq!(disk.get_sync_count() - sync_count, u64::from(!has_lock));
        drop((signer, store));
        disk.lose_power(seed);
        let mut signer = open_signer(&disk);
        for vote in [create_vote(6, 7, 1), create_vote(4, 8, 2)] {
            assert!(matches!(release_vote(&mut signer, vote), Err(SignerError::Refused(_))));
        }
        release_vote(&mut signer, create_vote(6, 8, 2)).unwrap();
    }
}

#[test]
fn an_audited_confirm_vote_reveals_a_rollback_to_before_its_lock() {
    for (has_lock, expected_flag) in [(false, Some(DataLoss::Restored)), (true, None)] {
        let directory = open_directory(&MemoryDisk::default());
        directory.set_data_loss(None).unwrap();
        let (_, mut store) = vote_in_round_6(&directory);
        if has_lock {
            save_lock_of_round_6(&mut store);
        }
        detect_rollback(&directory, Some(Round(7))).unwrap();
        assert_eq!(directory.get_data_loss(), expected_flag);
    }
}

#[test]
fn an_open_slot_covers_its_proposal_only_on_a_disk_that_has_voted() {
    for has_voted in [false, true] {
        let disk = MemoryDisk::default();
        let mut signer = open_signer(&disk);
        if has_voted {
            release_vote(&mut signer, create_vote(0, 6, 1)).unwrap();
        }
        signer.save_watermarks(Watermarks::from_open_slot(Slot(4))).unwrap();
        let (request, sync_count) = (create_proposal_request(4, Vec::new()), disk.get_sync_count());
        signer.release_signatures(Watermarks::default(), &request).unwrap();
        assert_eq!(disk.get_sync_count() - sync_count, u64::from(!has_voted));
        drop(signer);
        disk.lose_power(0);
        let result = open_signer(&disk).release_signatures(Watermarks::default(), &request);
        assert!(matches!(result, Err(SignerError::Refused(_))));
    }
}
