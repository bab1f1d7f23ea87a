"""Uses a node through the shipped proxy. Each client has its own loopback address."""

import json
import os
import subprocess
import time
import unittest
from http.client import HTTPConnection

NODE_ADDRESS, PROXY_ADDRESS = os.environ["NODE_ADDRESS"], os.environ["PROXY_ADDRESS"]
TIMEOUT_S = 60


class ProxyTest(unittest.TestCase):
    def send_request(
        self, path: str, client: str = "127.0.0.2", address: str = PROXY_ADDRESS
    ) -> HTTPConnection:
        connection = HTTPConnection(address, timeout=TIMEOUT_S, source_address=(client, 0))
        self.addCleanup(connection.close)
        connection.request("GET", path, headers={"X-Forwarded-For": "192.0.2.1"})
        return connection

    def wait_for_metric(self, expected_line: str) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            connection = self.send_request("/metrics", address=NODE_ADDRESS)
            lines = connection.getresponse().read().decode().splitlines()
            connection.close()
            if expected_line in lines:
                return
            time.sleep(0.1)
        self.fail(f"/metrics lacks {expected_line!r} after {TIMEOUT_S} s")

    def test_a_payment_is_finalized(self) -> None:
        command = [os.environ["SLOTFIN_BIN"], "pay", "--node", f"http://{PROXY_ADDRESS}"]
        recipient = "slotfin1ah9qdnne4egzlrjxm55xhrhkzs5ta9rksjyk7rjss4clzx2mulmssw3r54"
        flags = f"--devnet-wallet 1 --to {recipient} --amount 5 --wait --json".split()
        output = subprocess.check_output(command + flags, timeout=TIMEOUT_S)
        self.assertEqual(json.loads(output)["status"], "finalized")

    def test_events_are_not_buffered(self) -> None:
        stream = self.send_request("/v1/events?from_height=0").getresponse()
        self.assertEqual(stream.readline(), b"event: finalized_block\n")

    def test_waits_share_connections_and_end_with_their_clients(self) -> None:
        path = f"/v1/payments/{'f' * 64}?wait_ms=120000"
        waits = [self.send_request(path, f"127.0.1.{1 + index % 250}") for index in range(500)]
        self.wait_for_metric("slotfin_http_waits 500")
        for connection in waits:
            connection.close()
        self.wait_for_metric("slotfin_http_waits 0")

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
