//! Counts sent packets by topic and writes by cause. Each write costs about two TCP segments.

use slotfin_egress::{TrafficClass, WritePermit};
use slotfin_types::Topic;

use crate::{class::PerClass, frame::TOPICS, segment::SegmentKind, statistics::Counter};

/// Higher selectors count as the last one.
const SELECTOR_COUNT: usize = 12;
const WRITE_CAUSES: [&str; 5] = ["data", "markers", "acknowledgement", "keepalive", "other"];

/// The sent packets of one message type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SentPackets {
    /// The topic.
    pub topic: Topic,
    /// The first byte of the body, which selects the message type. It is 0 for certificates.
    pub selector: usize,
    /// One for each recipient, relayed packets included.
    pub packet_count: u64,
    /// Frame bytes, padding included.
    pub byte_count: u64,
}

/// The writes of one cause to the connections of one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SentWrites {
    /// The class.
    pub class: TrafficClass,
    /// The segment that started the write; `markers` is an acknowledgement of markers.
    pub cause: &'static str,
    /// The total.
    pub write_count: u64,
}

#[derive(Default)]
pub(crate) struct SentTraffic {
    /// Packets and bytes, by topic and selector.
    packets: [[(Counter, Counter); SELECTOR_COUNT]; TOPICS.len()],
    writes: PerClass<[Counter; WRITE_CAUSES.len()]>,
}

impl SentTraffic {
    pub fn record_permit(&self, permit: &WritePermit) {
        let packet = &permit.frame.packet;
        let first_byte = packet.body.first().filter(|_| packet.topic != Topic::Certificates);
        let selector = first_byte.map_or(0, |byte| usize::from(*byte).min(SELECTOR_COUNT - 1));
        let (packet_count, byte_count) = &self.packets[packet.topic as usize][selector];
        packet_count.add_count(permit.is_last().into());
        byte_count.add_count(permit.get_byte_count() as usize);
    }

    pub fn record_write(&self, class: TrafficClass, kind: SegmentKind, has_markers: bool) {
        let cause_index = match kind {
            SegmentKind::Data | SegmentKind::QuietData => 0,
            SegmentKind::Acknowledgement if has_markers => 1,
            SegmentKind::Acknowledgement => 2,
            SegmentKind::Keepalive => 3,
            SegmentKind::Marker | SegmentKind::RedialRequest | SegmentKind::Addresses => 4,
        };
        self.writes[class][cause_index].add_count(1);
    }

    pub fn list_packets(&self) -> Vec<SentPackets> {
        let rows = TOPICS.into_iter().zip(&self.packets).flat_map(|(topic, counters)| {
            counters.iter().enumerate().map(move |(selector, (packets, bytes))| SentPackets {
                topic,
                selector,
                packet_count: packets.get_total(),
                byte_count: bytes.get_total(),
            })
        });
        rows.filter(|row| row.byte_count > 0).collect()
    }

    pub fn list_writes(&self) -> Vec<SentWrites> {
        let rows = TrafficClass::ALL.into_iter().flat_map(|class| {
            WRITE_CAUSES.into_iter().zip(&self.writes[class]).map(move |(cause, writes)| {
                SentWrites { class, cause, write_count: writes.get_total() }
            })
        });
        rows.filter(|row| row.write_count > 0).collect()
    }
}
