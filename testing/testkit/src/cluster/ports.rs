//! Reserves loopback TCP ports for a launcher's lifetime, even while their node is down.
//!
//! A reservation is a UDP socket with the same port number on another address: it excludes other
//! launchers, obstructs neither the node's TCP listener nor its UDP socket, and ends with the process.

use std::{
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Context as _, ensure};

/// Below the ephemeral ranges, which start at 16,384 on some hosts, so that no outgoing
/// connection takes the port of a node that is down.
const AUTOMATIC_PORTS: Range<u16> = 12_000..16_384;

/// Every system can bind a multicast address. No socket joins its group, so nothing arrives.
const RESERVATION_IP: Ipv4Addr = Ipv4Addr::new(239, 255, 0, 1);

/// A port that stays reserved until this value is dropped.
#[derive(Debug)]
pub struct ReservedPort {
    /// The port number.
    pub port: u16,
    _socket: UdpSocket,
}

fn reserve_port(port: u16) -> std::io::Result<ReservedPort> {
    let socket = UdpSocket::bind((RESERVATION_IP, port))?;
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
    Ok(ReservedPort { port, _socket: socket })
}

/// The port of node `index`.
pub(crate) fn offset_port(first_port: u16, index: usize) -> anyhow::Result<u16> {
    let port = u16::try_from(usize::from(first_port) + index).ok().filter(|&port| port > 0);
    port.with_context(|| format!("port {first_port} plus node index {index} is not in 1 to 65535"))
}

/// Reserves `count` ports: consecutive ones from `first_port`, or any free ones.
pub fn reserve_ports(first_port: Option<u16>, count: usize) -> anyhow::Result<Vec<ReservedPort>> {
    if let Some(first_port) = first_port {
        let ports = (0..count).map(|index| {
            let port = offset_port(first_port, index)?;
            reserve_port(port).with_context(|| {
                format!("port {port} of node {index} is unavailable; choose another --api-port")
            })
        });
        return ports.collect();
    }
    let start = rand::random_range(AUTOMATIC_PORTS);
    let candidates = (start..AUTOMATIC_PORTS.end).chain(AUTOMATIC_PORTS.start..start);
    let ports: Vec<_> = candidates.filter_map(|port| reserve_port(port).ok()).take(count).collect();
    ensure!(ports.len() == count, "fewer than {count} ports in {AUTOMATIC_PORTS:?} are free");
    Ok(ports)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reservation_excludes_launchers_but_not_the_listener() {
        let reserved = reserve_ports(None, 1).unwrap();
        assert!(reserve_ports(Some(reserved[0].port), 1).is_err());
        assert!(TcpListener::bind((Ipv4Addr::LOCALHOST, reserved[0].port)).is_ok());
        assert!(UdpSocket::bind((Ipv4Addr::LOCALHOST, reserved[0].port)).is_ok());
        assert!(offset_port(65_535, 1).is_err() && offset_port(0, 0).is_err());
    }

    /// Reservations on different addresses do not exclude each other.
    #[test]
    fn the_python_and_typescript_suites_reserve_ports_on_the_same_address() {
        for source in [
            include_str!("../../../../clients/typescript/test/ports.ts"),
            include_str!("../../../../tests/blackbox/blackbox/processes.py"),
        ] {
            assert!(source.contains(&format!("RESERVATION_IP = \"{RESERVATION_IP}\"")));
        }
    }
}
