#!/usr/bin/env python3
"""P1, P7, OPS-1: `sync` rebuilds a device from a snapshot while its `sync --watch` merges. Every edit must still
arrive."""

import contextlib
import select
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until


class SlowProxy:
    """Forwards connections to `target_address`, at 160 kB/s while `is_slow`."""

    def __init__(self, target_address: str) -> None:
        self.target_port = int(target_address.split(":")[1])
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.is_slow, self.byte_count = True, 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            threading.Thread(target=self.forward_bytes, args=[self.listener.accept()[0]], daemon=True).start()

    def forward_bytes(self, client: socket.socket) -> None:
        with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as server:
            while True:
                for reader in select.select([client, server], [], [])[0]:
                    if not (data := reader.recv(16_384)):
                        return
                    (server if reader is client else client).sendall(data)
                    self.byte_count += len(data)
                    time.sleep(len(data) / 160_000 * self.is_slow)


def start_sync(fleet: Fleet, name: str, *arguments: str) -> subprocess.Popen[bytes]:
    with open(fleet.root / f"{name}.log", "wb") as log_file:
        fleet.servers[name] = subprocess.Popen(
            [fleet.launcher, "sync", fleet.root / "a", *arguments],
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
    return fleet.servers[name]


def rebuild_beside_watch(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """
        CREATE TABLE ledger(sequence INTEGER PRIMARY KEY);
        CREATE TABLE photo(id INTEGER PRIMARY KEY, image BLOB);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 60000) INSERT INTO photo SELECT i, randomblob(300) FROM n;"""
    )
    fleet.add_depot("north")
    fleet.add_devices("a")
    # With a local trigger the rebuild holds the write lock, so the watching process always has a merge waiting for it.
    fleet.execute_sql(
        "a",
        "CREATE TABLE local_inbox(id); CREATE TRIGGER local_photo AFTER INSERT ON photo "
        "BEGIN INSERT INTO local_inbox VALUES (new.id); END;",
    )
    wait_until(
        lambda: fleet.run_command("sync", "a", "--depot", fleet.addresses["north"], expected_code=None).returncode == 0,
        "a syncs with north",
    )
    fleet.kill_server("north")
    fleet.run_command("revoke", "hq", "north")

    proxy = SlowProxy(fleet.addresses["hq"])
    one_shot = start_sync(fleet, "one-shot", "--depot", proxy.address)
    wait_until(lambda: proxy.byte_count > 100_000, "the snapshot download starts")
    if not is_control:
        start_sync(fleet, "watch", "--watch")  # The trigger.
        wait_until(
            lambda: "Synced with" in (fleet.root / "watch.log").read_text(), "the watching process completes a round"
        )
    row_count, deadline = 0, time.monotonic() + 200
    while one_shot.poll() is None and time.monotonic() < deadline:
        row_count += 1
        fleet.execute_sql("hq", f"INSERT INTO ledger VALUES ({row_count})")
        proxy.is_slow = row_count < 50
    time.sleep(3)
    if not is_control:
        fleet.kill_server("watch")

    row_count += 1
    fleet.execute_sql("hq", f"INSERT INTO ledger VALUES ({row_count})")
    exit_codes = [fleet.run_command("sync", "a", expected_code=None).returncode for _ in range(3)]
    check_equal(
        fleet.query_rows("a", "SELECT count(*) FROM ledger"),
        [(row_count,)],
        f"a's ledger rows after syncs with exit codes {exit_codes} and the quarantine "
        f"{fleet.query_rows('a', 'SELECT reason, edit_count FROM syncline_quarantine')}",
    )


run_scenario(rebuild_beside_watch)
