"""Port reservations exclude other runs and slotfin's own launchers, but not the nodes."""

import socket

import pytest

from blackbox.processes import RESERVATION_IP, reserve_ports


def test_reservation_excludes_launchers_and_leaves_a_node_both_sockets() -> None:
    with reserve_ports(2) as first_port, reserve_ports(2) as other_first_port:
        assert abs(first_port - other_first_port) >= 2
        address = ("127.0.0.1", first_port + 1)
        socket.create_server(address).close()
        with socket.socket(type=socket.SOCK_DGRAM) as node_socket:
            node_socket.bind(address)
        with socket.socket(type=socket.SOCK_DGRAM) as probe, pytest.raises(OSError, match="in use"):
            probe.bind((RESERVATION_IP, first_port + 1))
