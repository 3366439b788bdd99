"""One depot of a large fleet: its `serve` process and its plain SQLite client."""

import contextlib
import json
import os
import signal
import socket
import sqlite3
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

SHARED_ROW_COUNT = 10
SCHEMA_SQL = """
CREATE TABLE event(author TEXT NOT NULL, sequence INTEGER NOT NULL, is_last INTEGER, payload TEXT,
  PRIMARY KEY(author, sequence));
CREATE TABLE shared(id INTEGER PRIMARY KEY, payload TEXT);
""" + "".join(
    f"INSERT INTO shared VALUES({row_id}, NULL);" for row_id in range(SHARED_ROW_COUNT)
)
MIGRATION_SQL = """
ALTER TABLE event RENAME COLUMN payload TO body;
ALTER TABLE event ADD COLUMN schema_version INTEGER DEFAULT 1;
"""


@dataclass(frozen=True)
class DepotProcess:
    """Keeps its state in files, because the server outlives each phase of the driver."""

    name: str
    host: str
    listen_host: str
    port: int
    launcher: Path
    directory: Path
    output_directory: Path

    def run_command(self, command: str, *arguments: object) -> str:
        result = subprocess.run(
            [self.launcher, command, self.directory, *map(str, arguments)],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        if result.returncode != 0:
            raise RuntimeError(f"{command} {self.name}: exit code {result.returncode}: {result.stderr[-600:]}")
        return result.stdout

    def record_event(self, kind: str, **fields: object) -> None:
        with open(self.output_directory / "events.jsonl", "a") as event_file:
            event_file.write(json.dumps({"time": time.time(), "depot": self.name, "kind": kind, **fields}) + "\n")

    def find_process_id(self) -> int | None:
        """Return None if the server has exited, even if another process has its id now."""
        with contextlib.suppress(OSError, ValueError):
            process_id = int((self.output_directory / f"{self.name}.pid").read_text())
            if bytes(self.directory) in Path(f"/proc/{process_id}/cmdline").read_bytes().split(b"\0"):
                return process_id
        return None

    def start_server(self) -> None:
        addresses = ["--listen", f"{self.listen_host}:{self.port}", "--advertise", f"{self.host}:{self.port}"]
        with open(self.output_directory / f"{self.name}.log", "ab") as log_file:
            process = subprocess.Popen(
                [self.launcher, "serve", self.directory, *addresses],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        (self.output_directory / f"{self.name}.pid").write_text(str(process.pid))
        while not self.is_listening():
            if process.poll() is not None:
                self.record_event("failure", message=f"serve exited with code {process.returncode} at its start")
                return
            time.sleep(0.5)
        self.record_event("start")

    def is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((self.host, self.port)) == 0

    def kill_server(self) -> None:
        if process_id := self.find_process_id():
            os.kill(process_id, signal.SIGKILL)

    def read_resource_usage(self) -> dict[str, float]:
        process_directory = Path(f"/proc/{self.find_process_id()}")
        status = dict(line.split(":", 1) for line in (process_directory / "status").read_text().splitlines())
        user_ticks, system_ticks = (process_directory / "stat").read_text().split()[13:15]
        return {
            "peak_memory_mb": int(status["VmHWM"].split()[0]) / 1024,
            "cpu_s": (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK"),
            "descriptor_count": len(os.listdir(process_directory / "fd")),
        }

    def open_database(self) -> contextlib.closing[sqlite3.Connection]:
        return contextlib.closing(sqlite3.connect(self.directory / "data.db", timeout=60, isolation_level=None))

    def write_transaction(self, shared_row_id: int, is_last: bool) -> None:
        """Insert the depot's next row of `event`, and update a row of `shared` that all depots write."""
        try:
            with self.open_database() as connection:
                connection.execute("PRAGMA synchronous = FULL")
                connection.execute("BEGIN IMMEDIATE")
                (sequence,) = connection.execute("SELECT count(*) FROM event WHERE author = ?", [self.name]).fetchone()
                payload = f"{self.name}@{time.time_ns()}"
                row = [self.name, sequence, int(is_last), payload, 2 if is_migrated(connection) else 1]
                values = row if is_migrated(connection) else row[:-1]
                connection.execute(f"INSERT INTO event VALUES({','.join('?' * len(values))})", values)
                connection.execute("UPDATE shared SET payload = ? WHERE id = ?", [payload, shared_row_id])
                self.record_event("attempt", row=row, shared_row_id=shared_row_id)
                connection.execute("COMMIT")
                self.record_event("acknowledgement", row=row)
        except sqlite3.Error as error:
            self.record_event("failure", message=f"a write failed: {error}")

    def count_finished_authors(self) -> int:
        """Count the depots whose last row is visible here, or return 0 before the migration."""
        with self.open_database() as connection:
            (author_count,) = connection.execute("SELECT count(DISTINCT author) FROM event WHERE is_last").fetchone()
            return author_count if is_migrated(connection) else 0

    def read_tables(self) -> dict[str, list[tuple[object, ...]]]:
        with self.open_database() as connection:
            return {
                table: connection.execute(f"SELECT * FROM {table} ORDER BY 1, 2").fetchall()
                for table in ("event", "shared")
            }


def is_migrated(connection: sqlite3.Connection) -> bool:
    return bool(connection.execute("SELECT 1 FROM pragma_table_info('event') WHERE name = 'body'").fetchall())
