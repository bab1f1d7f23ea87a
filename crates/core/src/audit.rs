//! The audit line that precedes each release of signatures. From these lines an outside checker
//! can tell that no validator signed conflicting messages.

use serde_json::json;
use slotfin_replica::SignRequest;
use slotfin_types::ValidatorIndex;

/// Records a request whose watermarks are durable. After an error, nothing is released.
pub type AuditSink = Box<dyn FnMut(&SignRequest) -> anyhow::Result<()> + Send>;

/// The JSON line that says that `validators`, or for a proposal the first of them, sign `request`.
pub fn format_audit_line(validators: &[ValidatorIndex], request: &SignRequest) -> String {
    let entry = match request {
        SignRequest::Vote(vote) => json!({
            "kind": "vote",
            "validators": validators,
            "slot": vote.get_slot(),
            "head": vote.target.root,
            "source_round": vote.source.round,
            "source_root": vote.source.root,
            "target_round": vote.target.round,
            "target_root": vote.target.root,
        }),
        SignRequest::Proposal(proposal) => json!({
            "kind": "proposal",
            "epoch": proposal.get_epoch(),
            "validators": validators.get(..1),
            "slot": proposal.header.slot,
            "root": proposal.header.compute_root(),
        }),
    };
    format!("{entry}\n")
}
