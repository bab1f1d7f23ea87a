//! `GET /v1/evidence`.

use serde_json::{from_value, json};
use slotfin_replica::Equivocation;
use slotfin_types::*;
use ssz::Decode as _;

use crate::client::TestServer;

#[tokio::test]
async fn evidence_holds_both_signed_messages_and_names_the_offenders() {
    let source = Checkpoint::default();
    let proposals = [1, 2].map(|variant| SignedProposal {
        proposal: Proposal {
            header: BlockHeader { slot: Slot(5), proposer: NodeIndex(3), ..Default::default() },
            lock: source,
            roster: Roster::default(),
            manifest: vec![variant],
        },
        signature: BlsSignature([variant; 48]),
    });
    let pieces = [1, 2].map(|variant| PartialCertificate {
        vote: Vote { source, target: Checkpoint { round: Round(10), root: Hash([variant; 32]) } },
        signers: [variant - 1, variant].map(usize::from).into_iter().collect(),
        signatures: Signatures::Raw(vec![BlsSignature([variant; 48]); 2]),
    });
    let server = TestServer::start();
    server.node.state.lock().equivocations = vec![
        Equivocation::Proposals(Box::new(proposals.clone())),
        Equivocation::Votes(Box::new(pieces.clone())),
    ];

    let evidence = &server.get_json("/v1/evidence").await["evidence"];
    let summary = ["kind", "node", "slot"].map(|key| &evidence[0][key]);
    assert_eq!(json!(summary), json!(["proposals", 3, 5]));
    for (index, expected) in proposals.into_iter().enumerate() {
        let item = &evidence[0]["proposals"][index];
        let bytes = hex::decode(item["proposal_ssz"].as_str().unwrap()).unwrap();
        let proposal = Proposal::from_ssz_bytes(&bytes).unwrap();
        let signature = from_value(item["signature"].clone()).unwrap();
        assert_eq!(SignedProposal { proposal, signature }, expected);
    }
    assert_eq!(evidence[1], json!({"kind": "votes", "validators": [1], "pieces": pieces}));
    assert!(server.has_metric_line("slotfin_equivocations 2").await);
}
