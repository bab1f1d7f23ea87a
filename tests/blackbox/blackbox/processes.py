"""Child processes that cannot outlive the run, and ports that concurrent runs do not share."""

import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

PORT_BLOCK_SIZE = 256
MAX_NODE_COUNT = PORT_BLOCK_SIZE // 2
# Below the ephemeral range, so no outgoing connection takes the port of a stopped node.
PORT_BLOCKS = range(10_240, 16_128, PORT_BLOCK_SIZE)


def start_process(command: list[str], log_file: Path) -> subprocess.Popen[bytes]:
    """Start `command`. The kernel kills it when this process dies, even by SIGKILL."""
    with log_file.open("ab") as log:
        return subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *command],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )


def kill_process(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


@contextmanager
def reserve_ports(port_count: int) -> Iterator[int]:
    """Yield the first of `port_count` free TCP ports.

    As in slotfin's own launchers, a UDP socket with the same number reserves each port, also while
    its node is down.
    """
    for first_port in PORT_BLOCKS:
        with ExitStack() as reservations:
            try:
                for port in range(first_port, first_port + port_count):
                    reservation = reservations.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                    reservation.bind(("127.0.0.1", port))
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first_port
            return
    raise OSError(f"no block of {port_count} free ports in {PORT_BLOCKS}")
