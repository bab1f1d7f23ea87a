//! What the UDP socket's task shares with one connection's reader and writer.

use std::{
    net::{IpAddr, SocketAddr},
    task::Waker,
};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    datagram::{DatagramKey, Message, Report, SECRET_BYTES},
    reassembly::{Block, Reassembly, TotalBytes},
};

#[derive(Default)]
struct ChannelState {
    /// The peer's UDP port, once it is known.
    remote_port: Option<u16>,
    reassembly: Reassembly,
    reader: Option<Waker>,
    max_sequence: u64,
    datagram_count: u64,
    is_report_requested: bool,
    /// The peer's newest report, until the writer takes it.
    peer_report: Option<Report>,
}

/// The datagrams of one connection.
pub(crate) struct Channel {
    pub(super) send_key: DatagramKey,
    pub(super) receive_key: DatagramKey,
    pub(super) local_ip: IpAddr,
    /// Datagrams go only to the address of the TCP connection, so a peer cannot direct them at others.
    remote_ip: IpAddr,
    state: Mutex<ChannelState>,
    /// Signals a requested or a received report.
    pub(super) writer_wakeup: Notify,
}

impl Channel {
    /// `secrets` are those of the dialer's datagrams and of the listener's. The listener's UDP port is
    /// that of its TCP socket.
    pub(super) fn new(
        secrets: &[[u8; SECRET_BYTES]; 2],
        [local_address, remote_address]: [SocketAddr; 2],
        is_dialer: bool,
        total_bytes: TotalBytes,
    ) -> Self {
        let remote_port = is_dialer.then_some(remote_address.port());
        Self {
            send_key: DatagramKey::new(&secrets[usize::from(!is_dialer)]),
            receive_key: DatagramKey::new(&secrets[usize::from(is_dialer)]),
            local_ip: local_address.ip().to_canonical(),
            remote_ip: remote_address.ip().to_canonical(),
            state: Mutex::new(ChannelState {
                remote_port,
                reassembly: Reassembly::new(total_bytes),
                ..ChannelState::default()
            }),
            writer_wakeup: Notify::new(),
        }
    }

    pub(super) fn get_remote_address(&self) -> Option<SocketAddr> {
        Some(SocketAddr::new(self.remote_ip, self.state.lock().remote_port?))
    }

    /// Returns whether `datagram` is authentic. The newest one sets the port, which NAT may have changed.
    pub(super) fn receive_datagram(&self, source: SocketAddr, datagram: &mut [u8]) -> bool {
        if source.ip().to_canonical() != self.remote_ip {
            return false;
        }
        let Some((sequence, message)) = self.receive_key.open_datagram(datagram) else {
            return false;
        };
        let mut state = self.state.lock();
        let is_newest = sequence > state.max_sequence;
        state.datagram_count += 1;
        if is_newest {
            (state.max_sequence, state.remote_port) = (sequence, Some(source.port()));
        }
        match message {
            Message::Shard(shard) => {
                if state.reassembly.add_shard(shard)
                    && let Some(reader) = state.reader.take()
                {
                    reader.wake();
                }
                self.request_report(&mut state);
            }
            Message::Report(report) if is_newest => {
                state.peer_report = Some(report);
                self.writer_wakeup.notify_one();
            }
            Message::Report(_) => {}
        }
        true
    }

    fn request_report(&self, state: &mut ChannelState) {
        if !std::mem::replace(&mut state.is_report_requested, true) {
            self.writer_wakeup.notify_one();
        }
    }

    /// Records the header of a chunk on the TCP connection. If the peer has also coded that chunk, a
    /// report opens this side's firewall or NAT for its datagrams.
    pub(super) fn record_stream_chunk(&self, port: u16, is_coded: bool) {
        let mut state = self.state.lock();
        state.remote_port = state.remote_port.or((port > 0).then_some(port));
        if is_coded {
            self.request_report(&mut state);
        }
    }

    /// See [`Reassembly::take_block`]. Without a result, the next complete block wakes `waker`.
    pub(super) fn take_block(&self, read_offset: u64, waker: &Waker) -> Option<(u64, Block)> {
        let mut state = self.state.lock();
        if !state.reader.as_ref().is_some_and(|reader| reader.will_wake(waker)) {
            state.reader = Some(waker.clone());
        }
        state.reassembly.take_block(read_offset)
    }

    pub(super) fn is_report_requested(&self) -> bool {
        self.state.lock().is_report_requested
    }

    /// Ends the request for a report.
    pub(super) fn create_report(&self) -> Report {
        let mut state = self.state.lock();
        state.is_report_requested = false;
        let ChannelState { max_sequence, datagram_count, .. } = *state;
        Report { max_sequence, datagram_count, ranges: state.reassembly.list_ranges() }
    }

    pub(super) fn take_peer_report(&self) -> Option<Report> {
        self.state.lock().peer_report.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_authentic_datagram_from_the_peer_s_ip_address_changes_its_port() {
        let [local, remote, translated, replayer, stranger] = ["1:1", "2:2", "2:3", "2:4", "3:3"]
            .map(|end| format!("192.0.2.{end}").parse().unwrap());
        let secrets = [[1; SECRET_BYTES], [2; SECRET_BYTES]];
        let (listener, dialer) = (
            Channel::new(&secrets, [local, remote], false, TotalBytes::default()),
            Channel::new(&secrets, [remote, local], true, TotalBytes::default()),
        );
        assert_eq!(
            (listener.get_remote_address(), dialer.get_remote_address()),
            (None, Some(local))
        );
        let deliver_report = |sender: &Channel, sequence, source| {
            let mut datagram = Vec::new();
            sender.send_key.seal_message(
                sequence,
                &Message::Report(Report::default()),
                &mut datagram,
            );
            listener.receive_datagram(source, &mut datagram);
            (listener.get_remote_address(), listener.take_peer_report().is_some())
        };
        assert_eq!(deliver_report(&dialer, 1, translated), (Some(translated), true));
        assert_eq!(deliver_report(&dialer, 1, replayer), (Some(translated), false));
        assert_eq!(deliver_report(&dialer, 2, stranger), (Some(translated), false));
        assert_eq!(deliver_report(&listener, 2, remote), (Some(translated), false), "a reflection");
        listener.record_stream_chunk(9, false);
        assert_eq!(listener.get_remote_address(), Some(translated));
    }
}
