use slotfin_types::*;

use super::fixtures::*;
use crate::{
    ReplicaOutput,
    context::Context,
    control_plane::{ControlPlane, Urgency},
    message::Probe,
};

fn is_probe_redundant(plane: &ControlPlane, context: &mut Context, urgency: Urgency) -> bool {
    let probe = Probe::default();
    plane.send_probe(context, vec![NodeIndex(1)], probe, urgency);
    let Some(ReplicaOutput::Send(outgoing)) = context.pop_output() else {
        panic!("expected a packet");
    };
    outgoing.packet.is_redundant
}

#[test]
fn only_awaited_messages_on_long_hops_are_redundant_for_8_slots_after_a_late_round() {
    let (mut context, mut plane) =
        (create_context(), ControlPlane::new(std::sync::Arc::new(TestKeys)));
    plane.record_late_round(&context, create_pacer(24));
    assert!(!is_probe_redundant(&plane, &mut context, Urgency::Awaited));
    plane.record_late_round(&context, create_pacer(25));
    advance_time(&mut context, 7 * Timing::DEFAULT.slot_ms());
    assert!(is_probe_redundant(&plane, &mut context, Urgency::Awaited));
    assert!(!is_probe_redundant(&plane, &mut context, Urgency::Routine));
    advance_time(&mut context, Timing::DEFAULT.slot_ms());
    assert!(!is_probe_redundant(&plane, &mut context, Urgency::Awaited));
}
