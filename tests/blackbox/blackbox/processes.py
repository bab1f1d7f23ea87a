"""Child processes that cannot outlive the run, and ports that concurrent runs do not share."""

import asyncio
import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

PARENT_DEATH_PREFIX = ["setpriv", "--pdeathsig", "KILL"]
# That of testing/testkit/src/cluster/ports.rs, whose tests compare the two.
RESERVATION_IP = "239.255.0.1"
PORT_BLOCK_SIZE = 256
MAX_NODE_COUNT = PORT_BLOCK_SIZE // 2 - 1
# Below the ephemeral range, so no outgoing connection takes the port of a stopped node.
PORT_BLOCKS = range(10_240, 16_128, PORT_BLOCK_SIZE)


class CommandError(Exception):
    """A command exited with a code other than 0."""


async def run_command(*command: str | Path) -> bytes:
    """Return the standard output of `command`. Cancellation kills it."""
    process = await asyncio.create_subprocess_exec(
        *PARENT_DEATH_PREFIX, *command, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    try:
        output, errors = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
    if process.returncode != 0:
        arguments = " ".join(map(str, command[1:4]))
        message = (errors + output).decode().strip()
        raise CommandError(f"{arguments} exited with code {process.returncode}: {message}")
    return output


def read_status_field(process: subprocess.Popen[bytes], name: str) -> str:
    """Return a field of /proc/PID/status, or "0" if `process` has exited."""
    if process.poll() is not None:
        return "0"
    match = re.search(rf"{name}:\s*(\w+)", Path(f"/proc/{process.pid}/status").read_text())
    return match[1] if match else "0"


def read_peak_rss_bytes(process: subprocess.Popen[bytes]) -> int:
    return int(read_status_field(process, "VmHWM")) * 1024


def has_signal_handler(process: subprocess.Popen[bytes], signal_number: int) -> bool:
    return bool(int(read_status_field(process, "SigCgt"), 16) >> (signal_number - 1) & 1)


def start_process(command: list[str], log_file: Path) -> subprocess.Popen[bytes]:
    """Start `command`. The kernel kills it when this process dies, even by SIGKILL."""
    with log_file.open("ab") as log:
        return subprocess.Popen(
            [*PARENT_DEATH_PREFIX, *command],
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
                    reservation.bind((RESERVATION_IP, port))
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first_port
            return
    raise OSError(f"no block of {port_count} free ports in {PORT_BLOCKS}")
