#!/usr/bin/env python3
"""Upgrades a fleet that an earlier release wrote, site by site and under load, and checks the recorded transactions.

Before the first upgrade, the fleet has unsent, held and uncorrected edits. See README.md for the phases and rules.
"""

import argparse
import json
import random
import shutil
import signal
import sqlite3
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from fleet import LAUNCHER, SetupError, check_equal, check_true, get_previous_launcher, run_scenario, wait_until
from support.depot_links import poll_until
from support.migrations import VERSION_QUERY, list_dropped_values
from support.sync_processes import format_series, start_command, stop_server

DEPOTS = ["hq", "north", "south"]
LAPTOPS = ["online", "pinned", "offline", "late"]
SITES = DEPOTS + LAPTOPS
RESTORE_FAULTS = ["restore", "lose_disk"]
FAULT_NAMES = ["kill", "pause", "backup", *RESTORE_FAULTS]
JOB_COUNT = 400
PART_COUNT = 30
TIMEOUT_S = 180
SCHEMA_SQL = f"""
CREATE TABLE ledger(author TEXT, sequence INTEGER, PRIMARY KEY (author, sequence));
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, euros INTEGER, note TEXT);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER, amount INTEGER);
CREATE TABLE part(id INTEGER PRIMARY KEY, label TEXT);
{format_series(JOB_COUNT)} INSERT INTO job SELECT value, 'new', 1, '' FROM series;
"""
MIGRATIONS = {
    2: """
ALTER TABLE job RENAME note TO remark;
ALTER TABLE job ADD cents INTEGER;
UPDATE job SET cents = euros * 100;
ALTER TABLE job DROP euros;
""",
    3: """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
""",
    4: """
ALTER TABLE job ADD total INTEGER;
UPDATE job SET total = (SELECT sum(amount) FROM line WHERE job_id = job.id);
""",
}
QUERIES = {
    "ledger": "SELECT author || '/' || sequence, 1 FROM ledger",
    "note": "SELECT id, remark FROM job",
    "cents": "SELECT id, cents FROM job",
    "state": "SELECT job.id, code FROM job LEFT JOIN state ON state.id = state_id",
    "total": "SELECT id, total FROM job WHERE total IS NOT NULL",
    "line": "SELECT id, job_id || '/' || amount FROM line",
    "part": "SELECT id, label FROM part",
}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seed", type=int)
parser.add_argument("--old-release", default="0.5.0", choices=["0.5.0"])
parser.add_argument("--launcher", type=Path, default=LAUNCHER, help="the release under test; default: $SYNCLINE")
parser.add_argument("--faults", default="kill,pause,backup", help=f"a subset of {','.join(FAULT_NAMES)}; may be empty")
parser.add_argument("--step-seconds", type=float, default=2, help="duration of the load between two operator actions")
parser.add_argument("--record", type=Path, help="output file for the record, in JSON")
parser.add_argument("--keep", action="store_true", help="keep the sites and their logs")
OPTIONS = parser.parse_args()
FAULTS = [name for name in OPTIONS.faults.split(",") if name]
if set(FAULTS) - set(FAULT_NAMES):
    parser.error(f"--faults={OPTIONS.faults} is not a subset of {FAULT_NAMES}")


class Load:
    """Plain SQLite clients. One thread serializes their transactions, so the record is in timestamp order."""

    def __init__(self, fleet):
        self.fleet = fleet
        self.random = random.Random(f"load {OPTIONS.seed}")
        self.transactions = []
        self.violations = []
        self.counts = Counter()
        self.sequences = Counter()
        self.visible_sequences = defaultdict(dict)
        self.restored_sites = set()
        self.locks = {site: threading.Lock() for site in SITES}
        self.stopped = threading.Event()
        self.thread = threading.Thread(target=self.run_clients, daemon=True)

    def run_clients(self):
        while not self.stopped.wait(0.05):
            site = self.random.choice(SITES)
            if self.locks[site].acquire(blocking=False):
                try:
                    self.run_transaction(site)
                except sqlite3.Error as error:
                    if error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_BUSY:
                        self.counts["busy_transactions"] += 1
                    else:
                        self.violations.append(f"CLIENT_ERROR: {site}: {error}")
                finally:
                    self.locks[site].release()

    def check_ledger(self, site, connection):
        rows = connection.execute("SELECT author, count(*), max(sequence) FROM ledger GROUP BY 1").fetchall()
        for author, row_count, max_sequence in rows:
            if row_count != max_sequence and author not in self.restored_sites:
                self.violations.append(f"TRANSACTION_ORDER: {site}: {author=}, {row_count=}, {max_sequence=}")
        visible = {author: row_count for author, row_count, _ in rows}
        if any(visible.get(author, 0) < row_count for author, row_count in self.visible_sequences[site].items()):
            self.violations.append(f"REGRESSION: {site} shows {visible} after {self.visible_sequences[site]}")
        self.visible_sequences[site] = visible

    def write_edit(self, connection, version, number):
        """Run one random statement, and return its writes as (field, key, value). `number` is unique."""
        kind = self.random.choice(["note", "cents", "state", "job", "line", "part", "delete"])
        job_id, part_id = self.random.randint(1, JOB_COUNT), self.random.randint(1, PART_COUNT)
        note_column, price_column, price = (
            ("note", "euros", number) if version < 2 else ("remark", "cents", number * 100)
        )
        if kind == "line":
            connection.execute("INSERT INTO line VALUES (?, ?, ?)", (number, job_id, number))
            return [("line", number, f"{job_id}/{number}")]
        if kind == "part":
            connection.execute("REPLACE INTO part VALUES (?, ?)", (part_id, f"label {number}"))
            return [("part", part_id, f"label {number}")]
        if kind == "delete":
            row_count = connection.execute("DELETE FROM part WHERE id = ?", (part_id,)).rowcount
            return [("part", part_id, None)] if row_count else []
        if kind == "job":
            job_id = JOB_COUNT + number
            connection.execute("INSERT INTO job(id) VALUES (?)", (job_id,))
        writes = []
        if kind in ("note", "job"):
            connection.execute(f"UPDATE job SET {note_column} = ? WHERE id = ?", (f"note {number}", job_id))
            writes.append(("note", job_id, f"note {number}"))
        if kind in ("cents", "job"):
            connection.execute(f"UPDATE job SET {price_column} = ? WHERE id = ?", (price, job_id))
            writes.append(("cents", job_id, number * 100))
        if kind in ("state", "job"):
            if version < 3:
                connection.execute("UPDATE job SET state = ? WHERE id = ?", (f"state {number}", job_id))
            else:
                cursor = connection.execute("INSERT INTO state(code) VALUES (?)", (f"state {number}",))
                connection.execute("UPDATE job SET state_id = ? WHERE id = ?", (cursor.lastrowid, job_id))
            writes.append(("state", job_id, f"state {number}"))
        return writes

    def run_transaction(self, site):
        with self.fleet.open_database(site) as connection:
            connection.execute("PRAGMA busy_timeout = 200")
            connection.execute("BEGIN IMMEDIATE")
            self.check_ledger(site, connection)
            (version,) = connection.execute(VERSION_QUERY).fetchone()
            sequence = self.sequences[site] + 1
            connection.execute("INSERT INTO ledger VALUES (?, ?)", (site, sequence))
            writes = [("ledger", f"{site}/{sequence}", 1)]
            for index in range(self.random.randint(1, 3)):
                writes += self.write_edit(connection, version, 10 * len(self.transactions) + index + 10)
            connection.execute("COMMIT")
        self.sequences[site] = sequence
        self.visible_sequences[site][site] = self.visible_sequences[site].get(site, 0) + 1
        self.transactions.append({"time": time.time(), "site": site, "version": version, "writes": writes})


def compute_expected_values(transactions):
    """Return {field: {key: value}}."""
    expected = {field: {} for field in QUERIES}
    for job_id in range(1, JOB_COUNT + 1):
        expected["note"][job_id], expected["cents"][job_id], expected["state"][job_id] = "", 100, "new"
    new_schema_jobs = set()
    for transaction in transactions:
        for field, key, value in transaction["writes"]:
            if field == "state":
                if transaction["version"] >= 3:
                    new_schema_jobs.add(key)
                elif key in new_schema_jobs:
                    continue  # A correction yields to a write on the new schema.
            if field == "line" and transaction["version"] < 4:
                job_id, amount = map(int, value.split("/"))
                expected["total"][job_id] = expected["total"].get(job_id, 0) + amount
            expected[field][key] = value
    expected["part"] = {key: label for key, label in expected["part"].items() if label is not None}
    return expected


class Upgrade:
    """The operator's actions, in the order of docs/upgrading.md."""

    def __init__(self, fleet):
        self.fleet = fleet
        self.random = random.Random(OPTIONS.seed)
        self.new_launcher = OPTIONS.launcher.absolute()
        self.launchers = dict.fromkeys(SITES, get_previous_launcher(OPTIONS.old_release))
        self.depots = {"online": "south", "pinned": "south", "offline": "north", "late": "north"}
        self.load = Load(fleet)
        self.counts = self.load.counts
        self.events = []
        self.backups = defaultdict(list)

    def record_event(self, action, site, **details):
        self.events.append({"time": time.time(), "action": action, "site": site, **details})
        print(f"{len(self.load.transactions):5} {action} {site} {details or ''}", flush=True)

    def select_site(self, site):
        """Return the fleet, with the launcher of the release that is installed on `site`."""
        self.fleet.launcher = self.launchers[site]
        return self.fleet

    def run_command(self, command, site, *arguments, expected_code=0):
        result = self.select_site(site).run_command(command, site, *arguments, expected_code=None)
        self.record_event(command, site, exit_code=result.returncode, stderr=result.stderr[-600:])
        check_true(expected_code in (None, result.returncode), f"COMMAND_FAILURE: {command} {site}: {result.stderr}")
        return result

    def start_site(self, site):
        self.record_event("start", site)
        if site in DEPOTS:
            self.select_site(site).start_server(site)
        else:
            address = self.fleet.addresses[self.depots[site]]
            start_command(self.select_site(site), site, "sync", site, "--watch", "--depot", address)

    def stop_site(self, site):
        """Return whether `site` was running."""
        is_running = site in self.fleet.servers
        if is_running:
            check_equal(self.fleet.servers[site].poll(), None, f"PROCESS_EXIT: exit code of {site}")
            self.record_event("stop", site)
            stop_server(self.fleet, site)
        return is_running

    def kill_site(self, site):
        check_equal(self.fleet.servers[site].poll(), None, f"PROCESS_EXIT: exit code of {site}")
        self.record_event("kill", site)
        self.fleet.kill_server(site)
        self.counts["kills"] += 1

    def read_status(self, site, column):
        return self.fleet.query_rows(site, f"SELECT {column} FROM syncline_status")[0][0]

    def run_load(self):
        time.sleep(OPTIONS.step_seconds * self.random.uniform(0.5, 1.5))

    def publish_migration(self, version):
        (self.fleet.root / f"migrations/V{version}__change.sql").write_text(MIGRATIONS[version])

        def is_published():
            result = self.run_command("migrate", "hq", self.fleet.root / "migrations", "--yes", expected_code=None)
            return result.returncode == 0

        check_true(poll_until(is_published, TIMEOUT_S), f"COMMAND_FAILURE: migrate to {version=}: {self.events[-1]}")

    def back_up_site(self, site):
        self.backups[site].append(self.fleet.root / f"{site}-{len(self.backups[site])}.backup")
        self.run_command("backup", site, self.backups[site][-1])
        self.counts["backups"] += 1

    def is_replicated(self, site):
        """Return whether every other running depot shows all transactions of `site`."""
        query = f"SELECT count(*) FROM ledger WHERE author = '{site}'"
        depots = [depot for depot in DEPOTS if depot != site and depot in self.fleet.servers]
        return all(self.fleet.query_rows(depot, query) == [(self.load.sequences[site],)] for depot in depots)

    def restore_site(self, site, is_disk_lost):
        backup_file = self.random.choice(self.backups[site])
        with self.load.locks[site]:
            is_disk_lost = is_disk_lost and poll_until(lambda: self.is_replicated(site), 10)
            was_running = self.stop_site(site)
            self.record_event("select_backup", site, file=backup_file.name, is_disk_lost=is_disk_lost)
            if is_disk_lost:
                shutil.rmtree(self.fleet.root / site)
                self.counts["lost_disks"] += 1
            self.load.restored_sites.add(site)
            self.run_command("restore", site, backup_file)
            self.load.visible_sequences[site] = {}
        self.counts["restores"] += 1
        if was_running:
            self.start_site(site)

    def inject_fault(self):
        kind = self.random.choice(FAULTS or [None])
        site = self.random.choice(sorted(self.fleet.servers))
        if kind == "kill":
            self.kill_site(site)
            self.run_load()
            self.start_site(site)
        elif kind == "pause":
            self.record_event(kind, site)
            self.fleet.servers[site].send_signal(signal.SIGSTOP)
            self.counts["pauses"] += 1
            self.run_load()
            self.fleet.servers[site].send_signal(signal.SIGCONT)
        elif kind == "backup":
            self.back_up_site(self.random.choice(SITES))
        elif kind in RESTORE_FAULTS:
            sites = [site for site in SITES if self.launchers[site] == self.new_launcher]
            self.restore_site(self.random.choice(sites), kind == "lose_disk")

    def build_old_fleet(self):
        fleet = self.select_site("hq")
        fleet.start_headquarters(SCHEMA_SQL)
        fleet.add_depot("north")
        fleet.add_depot("south")
        fleet.add_devices(*LAPTOPS)
        self.run_command("pin", "pinned", 1)
        self.load.thread.start()
        self.start_site("online")
        self.start_site("pinned")
        self.run_load()
        for version in 2, 3:
            for site in SITES:
                if set(RESTORE_FAULTS) & set(FAULTS) and (not self.backups[site] or self.random.random() < 0.5):
                    self.back_up_site(site)
            self.publish_migration(version)
            self.run_load()
        wait_until(lambda: self.read_status("north", "schema_version") == 3, "north has version 3", TIMEOUT_S)
        wait_until(lambda: self.read_status("pinned", "quarantined_edit_count"), "pinned holds edits", TIMEOUT_S)
        self.back_up_site("hq")
        self.stop_site("hq")  # Headquarters cannot correct the edits that `late` pushes next.
        late_count = self.load.sequences["late"]
        self.run_command("sync", "late", "--depot", fleet.addresses["north"], expected_code=None)
        late_query = "SELECT count(*) FROM ledger WHERE author = 'late'"
        held_query = "SELECT 1 FROM syncline_quarantine WHERE reason = 'correction'"
        wait_until(lambda: fleet.query_rows("north", held_query), "north holds the late edits", TIMEOUT_S)
        self.counts["uncorrected_transactions"] = late_count - fleet.query_rows("hq", late_query)[0][0]
        self.counts["unsent_edits"] = self.read_status("offline", "pending_edit_count")
        self.counts["held_edits"] = self.read_status("pinned", "quarantined_edit_count")
        if not all(self.counts[name] for name in ("uncorrected_transactions", "unsent_edits", "held_edits")):
            raise SetupError(f"the old fleet lacks a kind of pending edit: {dict(self.counts)}")

    def upgrade_sites(self):
        for site in self.random.sample(SITES, len(SITES)):
            if "kill" in FAULTS and site in self.fleet.servers and self.random.random() < 0.5:
                self.kill_site(site)
            self.stop_site(site)
            self.launchers[site] = self.new_launcher
            self.record_event("upgrade", site)
            self.start_site(site)
            if "hq" not in self.fleet.servers and self.random.random() < 0.3:
                self.start_site("hq")
            self.run_load()
            self.inject_fault()

    def raise_level(self):
        def has_level():
            return self.select_site("hq").get_status("hq")["feature_level"] == self.highest_level

        self.fleet.launcher = OPTIONS.launcher
        self.fleet.run_command("init", "new-fleet")
        self.highest_level = self.fleet.get_status("new-fleet")["feature_level"]
        check_true(poll_until(has_level, TIMEOUT_S, 2), f"FEATURE_LEVEL: hq does not reach level {self.highest_level}")
        self.record_event("highest_level", "hq")
        self.stop_site("offline")
        self.run_load()
        self.publish_migration(4)
        self.run_load()
        self.inject_fault()
        self.start_site("offline")
        self.inject_fault()
        self.run_command("unpin", "pinned")
        self.run_load()
        self.inject_fault()
        self.run_load()

    def find_differences(self, expected):
        differences = []
        for site in SITES:
            status = [self.read_status(site, name) for name in ("schema_version", "quarantined_edit_count")]
            if status != [4, 0]:
                differences.append(f"{site}: schema_version and quarantined_edit_count are {status}")
                continue
            for field, query in QUERIES.items():
                actual = dict(self.fleet.query_rows(site, query))
                differences += [
                    f"{site}: {field} of {key} is {actual.get(key)!r}, expected {expected[field].get(key)!r}"
                    for key in actual.keys() | expected[field].keys()
                    if actual.get(key) != expected[field].get(key)
                ]
        return differences

    def check_result(self):
        check_equal(self.load.violations[:3], [], f"the first of {len(self.load.violations)} violations under load")
        expected = compute_expected_values(self.load.transactions)
        differences = []

        def has_converged():
            differences[:] = self.find_differences(expected)
            return not differences

        check_true(
            poll_until(has_converged, TIMEOUT_S, 3),
            f"FINAL_CONTENTS: {len(differences)} differences: {differences[:6]}",
        )
        for site in LAPTOPS:
            self.stop_site(site)
            self.run_command("sync", site)
        for site in SITES:
            status = self.select_site(site).get_status(site)
            check_equal(status["feature_level"], self.highest_level, f"FEATURE_LEVEL: {site}")
            check_equal(status["pending_edit_count"], 0, f"UNSENT: pending_edit_count of {site}")
            check_equal(self.fleet.query_rows(site, "PRAGMA integrity_check"), [("ok",)], f"INTEGRITY: {site}")
            check_equal(self.fleet.query_rows(site, "SELECT * FROM syncline_differences"), [], f"DIFFERENCE: {site}")
            if site != "hq":
                self.run_command("digest", site, "--depot", self.fleet.addresses["hq"])
        self.counts["listed_values"] = len(list_dropped_values(self.select_site("hq"), "hq"))


def run_upgrade(fleet, _):
    fleet.uses_barrier = False  # It would delay each save at a depot until the fleet is idle.
    upgrade = Upgrade(fleet)
    load = upgrade.load
    try:
        upgrade.build_old_fleet()
        upgrade.upgrade_sites()
        upgrade.raise_level()
        load.stopped.set()
        load.thread.join()
        upgrade.check_result()
    finally:
        load.stopped.set()
        load.counts["transactions"] = len(load.transactions)
        print("RESULT", json.dumps(load.counts, sort_keys=True))
        if OPTIONS.record:
            record = {"arguments": sys.argv[1:], "events": upgrade.events, "transactions": load.transactions}
            OPTIONS.record.write_text(json.dumps(record))


run_scenario(run_upgrade)
