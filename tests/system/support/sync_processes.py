"""Shared steps of the reproductions in this directory."""

import contextlib
import os
import socket
import sqlite3
import subprocess
import threading
import time
from pathlib import Path

from fleet import Fleet, wait_until

JOB_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER);
INSERT INTO job VALUES (1, 'new', 10), (2, 'new', 20);
"""


def format_series(row_count: int) -> str:
    """Return a WITH clause that defines series(value) from 1 to `row_count`."""
    return (
        f"WITH RECURSIVE series(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM series WHERE value < {row_count}) "
    )


def corrupt_page(fleet: Fleet, site: str, page_number_sql: str) -> None:
    """Overwrite the first byte of the page whose number `page_number_sql` selects."""
    with fleet.open_database(site) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        (page_size,) = connection.execute("PRAGMA page_size").fetchone()
        (page_number,) = connection.execute(page_number_sql).fetchone()
    with open(fleet.root / site / "data.db", "r+b") as database_file:
        database_file.seek((page_number - 1) * page_size)
        database_file.write(b"\xff")


def corrupt_table(fleet: Fleet, site: str, table_name: str) -> None:
    corrupt_page(fleet, site, f"SELECT rootpage FROM sqlite_schema WHERE name = '{table_name}'")


def start_command(fleet: Fleet, name: str, command: str, site: str, *arguments: str) -> subprocess.Popen[bytes]:
    """Start a command that `fleet.kill_server(name)` ends, with its output in `name`.log."""
    with open(fleet.root / f"{name}.log", "wb") as log_file:
        fleet.servers[name] = subprocess.Popen(
            [fleet.launcher, command, fleet.root / site, *arguments],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
            env=fleet.environment,
        )
    return fleet.servers[name]


def read_cpu_time_s(process: subprocess.Popen) -> float:
    """Return the user and system time of `process`, which must not have been reaped."""
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def begin_write_transaction(connection: sqlite3.Connection, process: subprocess.Popen) -> float:
    """Take the write lock, and return the seconds of the wait, but at most the CPU time that `process` used in it.

    The duration grows with the machine's load, and the CPU time with the number of running threads.
    """
    start_time, start_cpu_time_s = time.monotonic(), read_cpu_time_s(process)
    connection.execute("BEGIN IMMEDIATE")
    return min(time.monotonic() - start_time, read_cpu_time_s(process) - start_cpu_time_s)


def read_log(fleet: Fleet, name: str) -> str:
    return (fleet.root / f"{name}.log").read_text(errors="replace")


def start_watch(fleet: Fleet, site: str, *arguments: str) -> subprocess.Popen[bytes]:
    """Start `sync --watch` under the name "watch", and wait for its first round."""
    process = start_command(fleet, "watch", "sync", site, "--watch", *arguments)
    wait_until(lambda: "Synced with" in read_log(fleet, "watch"), "the watching process completes a round")
    return process


def stop_server(fleet: Fleet, name: str) -> None:
    """Stop the process `name` with SIGTERM."""
    fleet.servers[name].terminate()
    fleet.servers[name].wait(120)
    del fleet.servers[name]


def try_sync(fleet: Fleet, site: str, depot: str = "hq") -> subprocess.CompletedProcess[str]:
    """Run one round with any exit code, and print its output."""
    result = fleet.run_command("sync", site, "--depot", fleet.addresses[depot], expected_code=None)
    print(f"sync {site}: exit {result.returncode}: {' '.join((result.stdout + result.stderr).split())}", flush=True)
    return result


class Proxy:
    """Forwards loopback connections to `target_address`. Each direction has a rate in bytes per second; 0 is
    unlimited."""

    def __init__(self, target_address: str, download_rate: int = 0, upload_rate: int = 0) -> None:
        self.target_port = int(target_address.split(":")[1])
        self.rates = {"download": download_rate, "upload": upload_rate}
        self.byte_counts = {"download": 0, "upload": 0}
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, server = self.listener.accept()[0], socket.socket()
            server.connect_ex(("127.0.0.1", self.target_port))
            for arguments in (client, server, "upload"), (server, client, "download"):
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source: socket.socket, target: socket.socket, direction: str) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(16_384):
                target.sendall(data)
                self.byte_counts[direction] += len(data)
                if rate := self.rates[direction]:
                    time.sleep(len(data) / rate)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
