//! The announcements of this node's broadcasts. Each costs one packet for every node, so in a large
//! network they follow their partial in groups, and delay neither it nor the partials that this node relays.

use slotfin_types::{NodeIndex, Outgoing, UnixMs};

use crate::{
    context::Context,
    message::{Announcement, Message},
};

/// The recipients of one group.
const GROUP_SIZE: usize = 64;

struct Group {
    send_time: UnixMs,
    /// When the recipients may pull the partial, apart from one hop.
    loss_time: UnixMs,
    recipients: Vec<NodeIndex>,
    announcement: Announcement,
}

#[derive(Default)]
pub(super) struct Announcements {
    groups: Vec<Group>,
}

impl Announcements {
    /// Announces a partial that leaves this node within `upload_ms`.
    pub fn add_announcement(
        &mut self,
        context: &mut Context,
        announcement: Announcement,
        upload_ms: u64,
    ) {
        let (timing, is_large) = (context.spec.clock.timing, context.is_network_large());
        let peers = context.spec.membership.iter_nodes().filter(|node| *node != context.node);
        let peers = Vec::from_iter(peers);
        let loss_time = context.now + u64::from(announcement.timeout_ms);
        let group_size = if is_large { GROUP_SIZE } else { usize::MAX };
        for (index, recipients) in peers.chunks(group_size).enumerate() {
            let delay_ms = u64::from(is_large) * upload_ms + timing.exchange_ms(index * group_size);
            let send_time = loss_time.min(context.now + delay_ms);
            let recipients = recipients.to_vec();
            self.groups.push(Group { send_time, loss_time, recipients, announcement });
        }
        self.send_due_groups(context);
    }

    pub fn send_due_groups(&mut self, context: &mut Context) {
        let due_groups = self.groups.extract_if(.., |group| context.poll_deadline(group.send_time));
        for Group { loss_time, recipients, announcement, .. } in Vec::from_iter(due_groups) {
            let remaining_ms = loss_time.saturating_sub(context.now);
            let timeout_ms = remaining_ms.min(announcement.timeout_ms.into()) as u16;
            let packet = Message::Announce(Announcement { timeout_ms, ..announcement }).to_packet();
            context.send_outgoing(Outgoing { recipients, packet });
        }
    }
}
