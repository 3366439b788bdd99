"""Clocks, shared steps and a TCP proxy for scenarios that span days. The host's clock never changes."""

import contextlib
import json
import mmap
import os
import queue
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from fleet import (
    HEADQUARTERS,
    Fleet,
    check_equal,
    check_open_promise,
    check_true,
    get_skewed_environment,
    wait_until,
)

MINUTE_S = 60
HOUR_S = 3600
DAY_S = 86400
JOB_SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'new'), (2, 'new');"
PHOTO_SCHEMA_SQL = "CREATE TABLE photo(id INTEGER PRIMARY KEY, data BLOB); INSERT INTO photo VALUES (1, NULL);"
NOTE_SQL = "SELECT note FROM job WHERE id = 1"
LOST_VALUE_SQL = "SELECT lost_value FROM syncline_conflicts WHERE row_key = 1"


class FaketimeClocks:
    """One wall clock for the whole fleet, shifted by libfaketime. Servers restart at each advance."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.elapsed_s = 0
        run_command, start_server = fleet.run_command, fleet.start_server
        fleet.run_command = lambda command, site, *arguments, **options: run_command(
            command, site, *arguments, **options, environment=self.get_environment(site)
        )
        fleet.start_server = lambda site, *arguments: start_server(
            site, *arguments, environment=self.get_environment(site)
        )

    def get_environment(self, site: str) -> dict[str, str]:
        return get_skewed_environment(f"+{self.elapsed_s}")

    def advance_time(self, duration_s: int) -> None:
        sites = list(self.fleet.servers)
        for site in sites:
            stop_server(self.fleet, site)
        self.elapsed_s += duration_s
        for site in sites:
            self.fleet.start_server(site)

    def execute_sql(self, site: str, sql: str) -> None:
        """Run `sql` in the sqlite3 shell, under the clock of `site`."""
        subprocess.run(
            ["sqlite3", "-bail", "-cmd", ".timeout 60000", self.fleet.root / site / "data.db", sql],
            stdin=subprocess.DEVNULL,
            env=self.get_environment(site),
            check=True,
        )
        time.sleep(0.02)


class MachineClocks(FaketimeClocks):
    """A wall clock, an uptime and a boot id per site; see programs/machine_clock.c. Needs `cc`."""

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        subprocess.run(
            [
                "cc",
                "-O2",
                "-shared",
                "-fPIC",
                "-o",
                fleet.root / "machine_clock.so",
                Path(__file__).resolve().parents[1] / "support/programs/machine_clock.c",
                "-ldl",
            ],
            check=True,
        )
        (fleet.root / "clocks").write_bytes(bytes(10240))
        with open(fleet.root / "clocks", "r+b") as clock_file:
            self.state = memoryview(mmap.mmap(clock_file.fileno(), 0)).cast("q")
        self.machine_indexes: dict[str, int] = {}
        # The host's own time service must not make every depot a time authority.
        program = fleet.root / "programs/timedatectl"
        program.parent.mkdir(exist_ok=True)
        program.write_text('#!/bin/sh\ntest -e "$CLOCK_FILE.synchronized.$CLOCK_MACHINE" && echo yes || echo no\n')
        program.chmod(0o755)

    def get_machine_index(self, site: str) -> int:
        return self.machine_indexes.setdefault(site, len(self.machine_indexes) + 1)

    def get_environment(self, site: str) -> dict[str, str]:
        return os.environ | {
            "LD_PRELOAD": str(self.fleet.root / "machine_clock.so"),
            "CLOCK_FILE": str(self.fleet.root / "clocks"),
            "CLOCK_MACHINE": str(self.get_machine_index(site)),
            "PATH": f"{self.fleet.root / 'programs'}:{os.environ['PATH']}",
        }

    def report_synchronized_time(self, site: str) -> None:
        (self.fleet.root / f"clocks.synchronized.{self.get_machine_index(site)}").touch()

    def report_offline_ntpd(self, site: str, is_reported: bool) -> None:
        """Report the kernel state that ntpd sets at its start, before any server has answered."""
        path = self.fleet.root / f"clocks.offline_ntpd.{self.get_machine_index(site)}"
        if is_reported:
            path.touch()
        else:
            path.unlink(missing_ok=True)

    def report_virtual_machine(self, site: str) -> None:
        self.state[1024 + self.get_machine_index(site)] = 1

    def execute_with_driver(self, site: str, sql: str) -> None:
        """Run `sql` through the JDBC driver, which stores clock anchors."""
        self.fleet.run_command("sql", site, sql)

    def advance_time(self, duration_s: int) -> None:
        """Advance wall clocks and uptimes equally, so that no site observes a clock step."""
        self.state[0] += duration_s

    def format_true_time(self) -> str:
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + self.state[0]))

    def get_clock_error(self, site: str) -> int:
        return self.state[3 * self.get_machine_index(site)]

    def set_clock_error(self, site: str, error_s: int) -> None:
        self.state[3 * self.get_machine_index(site)] = error_s

    def reboot_machine(self, site: str, error_s: int = 0) -> None:
        """Give `site`, which must have no running process, a new boot id, an uptime of 0 and the clock error
        `error_s`."""
        self.state[3 * self.get_machine_index(site) + 1] = int(time.clock_gettime(time.CLOCK_BOOTTIME)) + self.state[0]
        self.state[3 * self.get_machine_index(site) + 2] += 1
        self.state[512 + self.get_machine_index(site)] = 0
        self.set_clock_error(site, error_s)

    def pause_uptime(self, site: str, duration_s: int) -> None:
        """Omit `duration_s` from the uptime, like a paused virtual machine whose wall clock is set on resuming."""
        self.report_virtual_machine(site)
        self.state[3 * self.get_machine_index(site) + 1] += duration_s

    def slew_clock(self, site: str, adjustment_s: int) -> None:
        """Apply the result of adjtimex(2) slewing, which changes wall clock and uptime equally."""
        self.shift_clock_and_uptime(site, adjustment_s)
        self.state[512 + self.get_machine_index(site)] += adjustment_s

    def sleep_machine(self, site: str, duration_s: int) -> None:
        """Let the last `duration_s` have been a sleep, which the uptime includes and the monotonic clock omits."""
        self.state[768 + self.get_machine_index(site)] += duration_s

    def shift_clock_and_uptime(self, site: str, adjustment_s: int) -> None:
        """A positive shift is a sleep that the hardware clock overestimates, and a negative one a pause."""
        self.state[3 * self.get_machine_index(site)] += adjustment_s
        self.state[3 * self.get_machine_index(site) + 1] -= adjustment_s


def create_clocks(fleet: Fleet) -> FaketimeClocks:
    """libfaketime by default; with `--uptime`, the uptimes advance too and servers keep running."""
    return MachineClocks(fleet) if "--uptime" in sys.argv else FaketimeClocks(fleet)


def stop_server(fleet: Fleet, site: str) -> None:
    process = fleet.servers[site]
    process.terminate()
    process.wait(120)
    del fleet.servers[site]


def run_sync(fleet: Fleet, site: str, depot: str = HEADQUARTERS, expected_code: int | None = 0) -> dict[str, object]:
    """Return the JSON result of one round, with `exit_code` and `stderr`."""
    result = fleet.run_command("sync", site, "--depot", fleet.addresses[depot], "--json", expected_code=expected_code)
    return json.loads(result.stdout or "{}") | {"exit_code": result.returncode, "stderr": result.stderr.strip()}


def collect_row_clocks(clocks: FaketimeClocks, site: str, depot: str = HEADQUARTERS) -> None:
    """Insert an unrelated row and sync, which moves the horizon of `site` to 10 days ago."""
    clocks.execute_sql(site, "INSERT INTO job(note) VALUES ('unrelated')")

    def has_collected() -> bool:
        run_sync(clocks.fleet, site, depot)
        return clocks.fleet.get_status(site)["collected_before_time"] is not None

    # The horizon also depends on the progress that the depots report in the background.
    wait_until(has_collected, f"site={site} has a collected_before_time")


def start_watch(clocks: FaketimeClocks, site: str, depot: str = HEADQUARTERS) -> None:
    fleet = clocks.fleet
    with open(fleet.root / f"{site}.log", "ab") as log_file:
        fleet.servers[site] = subprocess.Popen(
            [fleet.launcher, "sync", fleet.root / site, "--watch", "--depot", fleet.addresses[depot]],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
            env=clocks.get_environment(site),
        )


def create_backlog(clocks: FaketimeClocks, site: str) -> None:
    """Push 18 MB from `site`, so that an absent device catches up from a snapshot."""
    fleet = clocks.fleet
    start_watch(clocks, site)
    for _ in range(9):
        clocks.execute_sql(site, "UPDATE photo SET data = randomblob(2000000)")
        wait_until(
            lambda: fleet.query_rows(site, "SELECT pending_edit_count FROM syncline_status") == [(0,)],
            f"{site} pushes its edit",
        )
    stop_server(fleet, site)


def set_fast_clock(clocks: MachineClocks, site: str, boots_with_error: bool) -> None:
    if boots_with_error:
        clocks.reboot_machine(site)
    clocks.set_clock_error(site, 2 * HOUR_S)


def slew_fast_clock(fleet: Fleet, is_control: bool, boots_with_error: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("tablet", "laptop")
    fleet.sync_all()
    set_fast_clock(clocks, "tablet", boots_with_error)
    clocks.execute_sql("tablet", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    run_sync(fleet, "tablet", expected_code=3)
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("laptop", "UPDATE job SET note = 'later' WHERE id = 1")

    clocks.advance_time(DAY_S)  # At chrony's default maxslewrate of 1/12, two hours take one day.
    if is_control:
        clocks.set_clock_error("tablet", 0)
    else:
        clocks.slew_clock("tablet", -2 * HOUR_S)  # The trigger.
    fleet.sync_all()
    check_equal(
        fleet.query_rows("laptop", NOTE_SQL),
        [("later",)],
        f"note (restampings={fleet.get_status('tablet')['restampings']})",
    )


def recover_old_snapshot(fleet: Fleet, is_control: bool, boots_with_error: bool, corrects_clock: bool = False) -> None:
    """With `corrects_clock`, the user corrects the clock and writes the snapshot again."""
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    stop_server(fleet, "hq")
    set_fast_clock(clocks, "a", boots_with_error)
    fleet.run_command("sql", "a", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    fleet.run_command("sql", "a", "UPDATE job SET note = 'only a' WHERE id = 2; INSERT INTO job VALUES (3, 'only a')")
    fleet.run_command("snapshot", "a", fleet.root / "a.snapshot", expected_code=None)
    arguments = []
    clocks.advance_time(10 * MINUTE_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    if not is_control:
        clocks.advance_time(3 * HOUR_S)  # The trigger.
    if corrects_clock:
        clocks.set_clock_error("a", 0)
        fleet.run_command("snapshot", "a", fleet.root / "corrected.snapshot")
        (fleet.root / "corrected.snapshot").replace(fleet.root / "a.snapshot")
        arguments = ["--written-at", clocks.format_true_time()]
    # A refusal loses nothing.
    fleet.run_command("recover", "hq", fleet.root / "a.snapshot", *arguments, expected_code=0 if arguments else None)
    fleet.start_server("hq")
    run_sync(fleet, "a", expected_code=0 if corrects_clock else 3)
    clocks.set_clock_error("a", 0)
    fleet.sync_all()
    fleet.add_devices("c")
    fleet.sync_all()
    fleet.check_all_devices("SELECT note FROM job", [("later",), ("only a",), ("only a",)])
    for site in "a", "b", "c":
        fleet.run_command("digest", site, "--depot", fleet.addresses["hq"])
        check_equal(run_sync(fleet, site)["stderr"], "", f"warnings of {site}")
    check_equal(fleet.query_rows("a", "SELECT row_key FROM syncline_conflicts"), [(1,)], "conflicts of a")


class Proxy:
    """A loopback TCP proxy to `target_address`, with a download rate limit and a one-way delay."""

    def __init__(self, target_address: str, bytes_per_s: int = 0, delay_s: float = 0) -> None:
        host, port = target_address.split(":")
        self.target = (host, int(port))
        self.bytes_per_s = bytes_per_s
        self.delay_s = delay_s
        self.downloaded_byte_count = 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        start_thread(self.accept_connections)

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            server = socket.socket()
            if server.connect_ex(self.target) != 0:
                client.close()
                server.close()
                continue
            for source, target in (client, server), (server, client):
                chunks: queue.Queue[tuple[float, bytes]] = queue.Queue(64)
                start_thread(self.read_chunks, source, chunks)
                start_thread(self.write_chunks, chunks, target, target is client)

    def read_chunks(self, source: socket.socket, chunks: queue.Queue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                chunks.put((time.monotonic() + self.delay_s, data))
        chunks.put((0, b""))

    def write_chunks(self, chunks: queue.Queue[tuple[float, bytes]], target: socket.socket, is_download: bool) -> None:
        with contextlib.suppress(OSError):
            for deadline, data in iter(chunks.get, (0, b"")):
                time.sleep(max(0, deadline - time.monotonic()))
                target.sendall(data)
                if is_download:
                    self.downloaded_byte_count += len(data)
                    bytes_per_s = self.bytes_per_s
                    time.sleep(len(data) / bytes_per_s if bytes_per_s else 0)
            target.shutdown(socket.SHUT_RDWR)


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def create_stopped_fleet(fleet: Fleet, *depots: str) -> MachineClocks:
    """Sync the devices a, b and c, stop every depot, and advance the time by 12 hours."""
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    for depot in depots:
        fleet.add_depot(depot)
    fleet.add_devices("a", "b", "c")
    fleet.sync_all()
    for depot in list(fleet.servers):
        stop_server(fleet, depot)
    clocks.advance_time(12 * HOUR_S)
    return clocks


def commit_edits(clocks: MachineClocks, later_author: str) -> None:
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    clocks.execute_sql(later_author, "UPDATE job SET note = 'later' WHERE id = 1")


def refuse_rebooted_device(fleet: Fleet) -> MachineClocks:
    """All machines reboot, and the slow only depot refuses the device a."""
    clocks = create_stopped_fleet(fleet)
    for site in fleet.devices:
        clocks.reboot_machine(site)
    clocks.reboot_machine("hq", -2 * HOUR_S)
    fleet.start_server("hq")
    commit_edits(clocks, "a")
    run_sync(fleet, "a", expected_code=3)
    return clocks


def create_fleet_with_fast_edit(fleet: Fleet) -> MachineClocks:
    """Device b commits the earlier of two conflicting edits while its clock is two hours fast."""
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    clocks.set_clock_error("b", 2 * HOUR_S)
    commit_edits(clocks, "a")
    return clocks


History = list[tuple[int, Callable[[], object]]]  # Actions, with their true times in seconds from the start.


class AmbiguousHistories:
    """Runs two histories with different right results that leave the same clock evidence on the laptop a."""

    EVIDENCE_SQL = """
        SELECT sequence, kind, wall_millis / 1000, offset_millis / 1000 FROM _syncline_clock_event WHERE kind <> 'READING'
        UNION ALL SELECT sequence, 'edit', unixepoch(v0), 0 FROM _syncline_outbox WHERE typeof(v0) = 'real'"""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.clocks = MachineClocks(fleet)
        self.authors: list[str] = []
        self.history_index = 0
        fleet.start_headquarters(JOB_SCHEMA_SQL)
        fleet.add_devices("a", "b")

    def commit_edit(self, site: str, uses_driver: bool = False) -> None:
        execute_sql = self.clocks.execute_with_driver if uses_driver else self.clocks.execute_sql
        execute_sql(site, f"UPDATE job SET note = '{site}{self.history_index}' WHERE id = 1")
        self.authors.append(site)

    def reboot_headquarters(self, error_s: int = 0) -> None:
        self.clocks.reboot_machine("hq", error_s)
        self.fleet.start_server("hq")

    def check_fixed_outcome(self, histories: list[History], winner: str, expected_methods: list[str]) -> None:
        """In both histories `winner` wins, the other laptop lists its value, and a lists `expected_methods`."""
        evidence, last_authors = [], []
        loser = "a" if winner == "b" else "b"
        for self.history_index, history in enumerate(histories):
            evidence.append(self.run_history(history))
            last_authors.append(self.authors[-1])
            winning_note = [(f"{self.authors[-1]}{self.history_index}",)]
            check_open_promise(self.fleet.query_rows("b", NOTE_SQL) == winning_note, "the later edit has lost")
            self.fleet.check_all_devices(NOTE_SQL, [(f"{winner}{self.history_index}",)])
            lost_values = self.fleet.query_rows(loser, LOST_VALUE_SQL)
            check_true((f"{loser}{self.history_index}",) in lost_values, f"{loser} lists only {lost_values}")
            methods = [method for (method,) in self.fleet.query_rows("a", "SELECT method FROM syncline_restamping")]
            check_equal(methods, expected_methods * (self.history_index + 1), "restampings of a")
        check_equal(sorted(last_authors), ["a", "b"], "authors of the truly later edits")
        check_equal([row[0] for row in evidence[0]], [row[0] for row in evidence[1]], "kinds of evidence")
        for first, second in zip(*evidence):
            difference_s = max(abs(first[1] - second[1]), abs(first[2] - second[2]))
            check_true(difference_s < 5 * MINUTE_S, f"the evidence differs: {first} and {second}")

    def run_history(self, history: History) -> list[tuple[str, int, int]]:
        """Return the kind, relative wall time and offset of each check and edit of a, before its final sync."""
        self.clocks.advance_time(DAY_S)
        self.fleet.sync_all()
        start_s = int(time.time()) + self.clocks.state[0]
        elapsed_s = 0
        for time_s, run_action in sorted(history, key=lambda step: step[0]):
            self.clocks.advance_time(time_s - elapsed_s)
            elapsed_s = time_s
            run_action()
        rows = self.fleet.query_rows("a", self.EVIDENCE_SQL)
        self.clocks.set_clock_error("a", self.clocks.get_clock_error(HEADQUARTERS))
        self.fleet.sync_all()
        return [(kind, wall_s - start_s, offset_s) for _, kind, wall_s, offset_s in rows]


def check_later_edit_wins(fleet: Fleet, author: str) -> None:
    fleet.sync_all()
    restampings = fleet.get_status(author)["restampings"]
    check_equal(fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of {author}={restampings})")
