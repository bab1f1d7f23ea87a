"""Uses a node through the shipped proxy. Each client has its own loopback address."""

import functools
import json
import os
import socket
import subprocess
import time
import unittest
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPConnection
from pathlib import Path
from tempfile import TemporaryDirectory

NODE_ADDRESS = os.environ["NODE_ADDRESS"]
PROXY_IP = "127.0.0.11"
TIMEOUT_S = 60
# run.sh sets api.send_timeout_ms to this.
SEND_TIMEOUT_S = 5
SHORT_WAIT_PATH = f"/v1/payments/{'f' * 64}?wait_ms=500"
WAIT_PATH = f"/v1/payments/{'f' * 64}?wait_ms=120000"

TestMethod = Callable[["ProxyTest"], None]


def expect_failure(message: str) -> Callable[[TestMethod], TestMethod]:
    """Unlike unittest.expectedFailure, it accepts only the assertion that has `message`."""

    def wrap_test(test: TestMethod) -> TestMethod:
        @functools.wraps(test)
        def run_test(self: "ProxyTest") -> None:
            with self.assertRaisesRegex(AssertionError, message):
                test(self)

        return run_test

    return wrap_test


def build_curl_command(port: int, path: str, host: str = "localhost") -> list[str]:
    return (
        "curl --silent --insecure --noproxy * --retry 60 --retry-delay 1 "
        "--retry-all-errors --write-out %{http_code} "
        f"--header Host:{host} --resolve localhost:{port}:{PROXY_IP} "
        f"https://localhost:{port}{path}"
    ).split()


class ProxyTest(unittest.TestCase):
    def setUp(self) -> None:
        """Each test has its own proxy, whose exit ends the test's waits and streams."""
        self.proxy_port = self.start_proxy("http://")
        self.proxy_address = f"{PROXY_IP}:{self.proxy_port}"
        self.wait_for_metric("slotfin_http_waits 0")

    def send_request(
        self, path: str, client: str = "127.0.0.2", address: str | None = None
    ) -> HTTPConnection:
        address = address or self.proxy_address
        connection = HTTPConnection(address, timeout=TIMEOUT_S, source_address=(client, 0))
        self.addCleanup(connection.close)
        connection.request("GET", path, headers={"X-Forwarded-For": "192.0.2.1"})
        return connection

    def send_bytes(self, request: bytes, client: str) -> socket.socket:
        connection = socket.socket()
        self.addCleanup(connection.close)
        connection.settimeout(TIMEOUT_S)
        # With small buffers, a response stalls unless it is read.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
        connection.bind((client, 0))
        connection.connect((PROXY_IP, self.proxy_port))
        connection.sendall(request)
        return connection

    def read_metrics(self) -> list[str]:
        with closing(self.send_request("/metrics", address=NODE_ADDRESS)) as connection:
            return connection.getresponse().read().decode().splitlines()

    def wait_for_metric(self, expected_line: str) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while expected_line not in self.read_metrics():
            self.assertLess(time.monotonic(), deadline, f"/metrics lacks {expected_line!r}")
            time.sleep(0.1)

    def test_a_payment_is_finalized(self) -> None:
        command = [os.environ["SLOTFIN_BIN"], "pay", "--node", f"http://{self.proxy_address}"]
        recipient = "slotfin1ah9qdnne4egzlrjxm55xhrhkzs5ta9rksjyk7rjss4clzx2mulmssw3r54"
        flags = f"--devnet-wallet 1 --to {recipient} --amount 5 --wait --json".split()
        output = subprocess.check_output(command + flags, timeout=TIMEOUT_S)
        self.assertEqual(json.loads(output)["status"], "finalized")
        # A receipt arrives whether or not it fits a shared connection.
        payment_id = json.loads(output)["id"]
        path = f"/v1/payments/{payment_id}/receipt?wait_ms=1"
        self.assertEqual(json.load(self.send_request(path).getresponse())["id"], payment_id)
        _, receipt = self.fetch_with_tls(self.start_proxy(max_receipt_bytes=1), path)
        self.assertEqual(json.loads(receipt)["id"], payment_id)

    def test_events_are_not_buffered(self) -> None:
        stream = self.send_request("/v1/events?from_height=0").getresponse()
        self.assertEqual(stream.readline(), b"event: finalized_block\n")

    def test_waits_share_connections(self) -> None:
        for index in range(500):
            self.send_request(WAIT_PATH, f"127.0.1.{1 + index % 250}")
        self.wait_for_metric("slotfin_http_waits 500")

    def test_an_http2_wait_ends_with_its_client(self) -> None:
        command = build_curl_command(self.start_proxy(), WAIT_PATH)
        with subprocess.Popen([*command, "--http2"]) as client:
            try:
                self.wait_for_metric("slotfin_http_waits 1")
            finally:
                client.kill()
        self.wait_for_metric("slotfin_http_waits 0")

    @expect_failure("a wait outlasts its client")
    def test_known_issue_an_http1_wait_ends_with_its_client(self) -> None:
        with closing(self.send_request(WAIT_PATH, "127.0.0.12")):
            self.wait_for_metric("slotfin_http_waits 1")
        time.sleep(2)
        self.assertIn("slotfin_http_waits 0", self.read_metrics(), "a wait outlasts its client")

    def test_an_invalid_request_ends_no_wait_of_another_client(self) -> None:
        self.send_request(WAIT_PATH, "127.0.0.3")
        self.wait_for_metric("slotfin_http_waits 1")
        for target, headers, expected_statuses in [
            (b"/v1/status?caf\xe9", b"", [b"400"]),
            (b"/v1/payments/caf\xe9", b"", [b"400"]),
            (b"/v1/status", b"x: caf\xe9\r\n", [b"200"]),
            (b"/v1/status", b"x:\n" * 3900, [b"431", b"502"]),
        ]:
            request = b"GET %s HTTP/1.1\r\nHost: 127.0.0.1\r\n%s\r\n" % (target, headers)
            status_line = self.send_bytes(request, "127.0.0.4").recv(12)
            self.assertIn(status_line[9:], expected_statuses, target)
            self.wait_for_metric("slotfin_http_waits 1")

    def test_a_large_response_does_not_use_the_shared_connections(self) -> None:
        """Unread, it would fill their window. Only a connection of its own has this limit."""
        for _ in range(32):
            response = self.send_request("/v1/events", "127.0.0.5").getresponse()
            if response.status == 429 and b"share of api.max_connections" in response.read():
                break
            time.sleep(0.1)
        else:
            self.fail("one client has as many event streams as api.max_connections")
        self.assertEqual(self.send_request("/v1/blocks/0", "127.0.0.6").getresponse().status, 200)
        self.doCleanups()
        self.wait_for_metric("slotfin_http_event_streams 0")

    @expect_failure("a stalled reader keeps its connection")
    def test_known_issue_the_proxy_disconnects_a_client_that_reads_nothing(self) -> None:
        head = b"GET /openapi.json HTTP/1.1\r\nHost: 127.0.0.1\r\n"
        requests = (head + b"\r\n") * 19 + head + b"Connection: close\r\n\r\n"
        connection = self.send_bytes(requests, "127.0.0.10")
        time.sleep(2 * SEND_TIMEOUT_S)
        with connection.makefile("rb") as responses, suppress(ConnectionResetError):
            response_count = responses.read().count(b"HTTP/1.1 ")
            self.assertLess(response_count, 20, "a stalled reader keeps its connection")

    def start_proxy(self, site: str = "https://localhost", max_receipt_bytes: int = 32768) -> int:
        """Returns its port."""
        directory = Path(self.enterContext(TemporaryDirectory()))
        with socket.create_server((PROXY_IP, 0)) as listener:
            port: int = listener.getsockname()[1]
        options = "admin off\nskip_install_trust\nauto_https disable_redirects"
        config = Path("deploy/Caddyfile").read_text().replace("admin off", options)
        (directory / "Caddyfile").write_text(config.replace("32768", str(max_receipt_bytes)))
        environment = os.environ | {
            "SLOTFIN_SITE": f"{site}:{port}",
            "SLOTFIN_API": NODE_ADDRESS,
            "SLOTFIN_PROXY_IP": PROXY_IP,
            "XDG_CONFIG_HOME": str(directory),
            "XDG_DATA_HOME": str(directory),
        }
        proxy = subprocess.Popen(
            ["caddy", "run"], cwd=directory, env=environment, stderr=subprocess.DEVNULL
        )
        self.addCleanup(self.enterContext(proxy).kill)
        while True:
            with suppress(ConnectionRefusedError), socket.create_connection((PROXY_IP, port)):
                return port
            self.assertIsNone(proxy.poll(), "Caddy has exited")
            time.sleep(0.05)

    def fetch_with_tls(self, port: int, path: str, host: str = "localhost") -> tuple[int, bytes]:
        command = (
            "curl --silent --insecure --noproxy * --retry 60 --retry-delay 1 "
            "--retry-all-errors --write-out %{http_code} "
            f"--header Host:{host} --resolve localhost:{port}:127.0.0.11 "
            f"https://localhost:{port}{path}"
        )
        output = subprocess.check_output(command.split())
        return int(output[-3:]), output[:-3]

    def test_a_tls_request_for_another_host_is_refused(self) -> None:
        port = self.start_proxy()
        for host, expected_status in [("localhost", 200), ("other.test", 421)]:
            self.assertEqual(self.fetch_with_tls(port, "/health/live", host)[0], expected_status)

    def test_receipt_waits_share_connections(self) -> None:
        path = WAIT_PATH.replace("?", "/receipt?")
        for index in range(100):
            self.send_request(path, f"127.0.2.{1 + index}")
        self.wait_for_metric("slotfin_http_waits 100")

    def assert_answer_after_half_close(self, path: str, headers: str, expected: bytes) -> None:
        request = f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1\r\n{headers}\r\n"
        connection = self.send_bytes(request.encode(), "127.0.0.9")
        connection.shutdown(socket.SHUT_WR)
        with connection.makefile("rb") as response:
            self.assertIn(expected, response.read())

    def test_a_client_that_closes_its_sending_side_gets_its_answer(self) -> None:
        self.assert_answer_after_half_close("/v1/blocks/99999", "", b"not_found")
        self.assert_answer_after_half_close("/health", "", b"ready")
        self.assert_answer_after_half_close(SHORT_WAIT_PATH, "Connection: close\r\n", b"unknown")

    def test_a_half_close_does_not_end_a_wait_on_a_persistent_connection(self) -> None:
        start_time = time.monotonic()
        self.assert_answer_after_half_close(SHORT_WAIT_PATH, "", b"unknown")
        self.assertGreaterEqual(time.monotonic() - start_time, 0.5)

    def test_a_half_close_does_not_end_a_stream(self) -> None:
        connection = self.send_request("/v1/events", "127.0.0.13")
        connection.sock.shutdown(socket.SHUT_WR)
        self.assertIn(b"event: finalized_block\n", iter(connection.getresponse()))

    def test_an_offered_upgrade_is_ignored(self) -> None:
        request = b"GET /health HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: h2c\r\n\r\n"
        self.assertEqual(self.send_bytes(request, "127.0.0.14").recv(12), b"HTTP/1.1 200")

    def test_the_body_timeout_ends_a_stalled_body_but_no_wait(self) -> None:
        path = WAIT_PATH.replace("120000", "13000")
        request = b"POST /v1/payments HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n{"
        upload = self.send_bytes(request, "127.0.0.15")
        wait = self.send_request(path, "127.0.0.15")
        self.assertIn(b"unknown", self.fetch_with_tls(self.start_proxy(), path)[1])
        self.assertIn(b"unknown", wait.getresponse().read())
        with upload.makefile("rb") as response:
            self.assertIn(b"request_timeout", response.read())

    def test_limits_apply_to_the_real_client(self) -> None:
        requests = [self.send_request("/v1/status", "127.0.0.7") for _ in range(200)]
        bodies = [connection.getresponse().read().decode() for connection in requests]
        self.assertTrue(any("client 127.0.0.7 exceeds" in body for body in bodies))
        self.assertEqual(self.send_request("/v1/status", "127.0.0.8").getresponse().status, 200)

    def test_operator_routes_are_not_public(self) -> None:
        for path in ["/", "/metrics", "/v1/peers", "/v1/changes", "/v1/blocks/../../metrics"]:
            response = self.send_request(path).getresponse()
            self.assertEqual(response.status, 404)
            self.assertEqual(json.load(response)["error"]["code"], "not_found")


if __name__ == "__main__":
    unittest.main()
