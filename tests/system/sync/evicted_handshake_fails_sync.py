#!/usr/bin/env python3
"""B7, P7: a laptop whose TLS handshake a depot closes in a burst of connections tries again.

Trigger: the laptop's first handshake is the oldest when the depot reaches its limit. The control has no burst.
"""

import resource
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL
from support.depot_links import Proxy

MAX_HANDSHAKE_COUNT = 64  # A quarter of the depot's file descriptors.


class BurstProxy(Proxy):
    """Delays the bytes of the first connection until the target has closed it to admit later ones."""

    def accept_connections(self) -> None:
        host, port = self.target_address.split(":")
        with self.listener.accept()[0]:
            burst = [socket.create_connection((host, int(port))) for _ in range(MAX_HANDSHAKE_COUNT + 1)]
            burst[0].recv(1)
        for connection in burst:
            connection.close()
        super().accept_connections()


def sync_during_burst(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.kill_server(HEADQUARTERS)
    resource.setrlimit(resource.RLIMIT_NOFILE, (4 * MAX_HANDSHAKE_COUNT, 4 * MAX_HANDSHAKE_COUNT))
    fleet.start_server(HEADQUARTERS)
    fleet.run_command("sql", "laptop", "UPDATE job SET note = 'done' WHERE id = 1")
    proxy = (Proxy if is_control else BurstProxy)(fleet.addresses[HEADQUARTERS])
    result = fleet.run_command("sync", "laptop", "--depot", proxy.address, expected_code=None)
    check_equal(result.returncode, 0, f"exit code of sync ({result.stderr.strip()})")


run_scenario(sync_during_burst)
