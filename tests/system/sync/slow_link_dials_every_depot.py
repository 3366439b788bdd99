#!/usr/bin/env python3
"""P7: a laptop that knows 120 depot addresses syncs over a link of 64 kbit/s up, 128 down and a round trip of 1 s.

Every address is a proxy of headquarters, and all share the link. The control knows 8 addresses.
"""

import contextlib
import queue
import socket
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until
from support.depot_links import Proxy, RateLimit


class DelayingProxy(Proxy):
    """Delays each direction by `delay_s`. A connection's first bytes also wait for the TCP handshake's round trip."""

    delay_s = 0.0

    def forward_bytes(self, source: socket.socket, target: socket.socket, limit: RateLimit) -> None:
        segments: queue.Queue[tuple[float, bytes]] = queue.Queue()

        def read_segments() -> None:
            time.sleep(2 * self.delay_s)
            with contextlib.suppress(OSError):
                while segment := source.recv(1400):
                    limit.wait_for_capacity(len(segment))
                    segments.put((time.monotonic() + self.delay_s, segment))
            segments.put((0, b""))

        threading.Thread(target=read_segments, daemon=True).start()
        with contextlib.suppress(OSError):
            for arrival_time, segment in iter(segments.get, (0, b"")):
                time.sleep(max(0.0, arrival_time - time.monotonic()))
                target.sendall(segment)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def sync_on_slow_link(fleet: Fleet, is_control: bool) -> None:
    upload, download = RateLimit(), RateLimit()
    proxies = [DelayingProxy(fleet.addresses[HEADQUARTERS], upload, download) for _ in range(8 if is_control else 120)]
    fleet.start_headquarters("CREATE TABLE job (id INTEGER PRIMARY KEY, title TEXT)")
    fleet.kill_server(HEADQUARTERS)
    fleet.start_server(HEADQUARTERS, "--advertise", proxies[0].address)
    credentials = fleet.root / "ana.credentials"
    depot_options = [word for proxy in proxies for word in ("--depot", proxy.address)]
    fleet.run_command(
        "enroll", HEADQUARTERS, "--name", "ana", "--role", "device", *depot_options, "--output", credentials
    )
    fleet.run_command("join", "ana", "--credentials", credentials)
    fleet.run_command("sync", "ana")
    fleet.execute_sql("ana", "INSERT INTO job (title) VALUES ('Replace pump')")
    upload.bytes_per_second, download.bytes_per_second, DelayingProxy.delay_s = 8_000, 16_000, 0.5

    result = fleet.run_command("sync", "ana", expected_code=None)

    check_equal(result.returncode, 0, f"the exit code of sync ({result.stderr})")
    wait_until(
        lambda: fleet.query_rows(HEADQUARTERS, "SELECT title FROM job") == [("Replace pump",)], "the job arrived"
    )


run_scenario(sync_on_slow_link)
