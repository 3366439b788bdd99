#!/usr/bin/env python3
"""Keeps a mirror of each site from `feed read --follow` under saves and faults, and compares it with the tables.

See README.md for the rules.
"""

import argparse
import json
import random
import signal
import sqlite3
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from fleet import check_equal, check_true, run_scenario
from support.depot_links import poll_until
from support.feeds import Mirror, format_rows, run_feed_command
from support.sync_processes import corrupt_table, format_series, start_command

SITES = ["hq", "van", "desk"]
BULK_ROW_COUNT = 4500
TIMEOUT_S = 90
SCHEMA_SQL = f"""
CREATE TABLE ledger(author TEXT, sequence INTEGER, PRIMARY KEY (author, sequence));
CREATE TABLE head(author TEXT PRIMARY KEY, sequence INTEGER);
CREATE TABLE bulk(id INTEGER PRIMARY KEY, value INTEGER);
CREATE TABLE rowid_key(id INTEGER PRIMARY KEY, value, code INTEGER UNIQUE);
CREATE TABLE child(
  id INTEGER PRIMARY KEY, value, code INTEGER REFERENCES rowid_key ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE nocase_key(id TEXT COLLATE NOCASE PRIMARY KEY, value, code INTEGER);
CREATE TABLE rtrim_key(id TEXT COLLATE RTRIM PRIMARY KEY DESC, value, code INTEGER) WITHOUT ROWID;
CREATE TABLE untyped_key(id PRIMARY KEY, value, code INTEGER);
CREATE TABLE real_key(id REAL PRIMARY KEY, value, code INTEGER) WITHOUT ROWID;
CREATE TABLE composite_key(id NUMERIC, value, code INTEGER, PRIMARY KEY (code, id COLLATE NOCASE));
INSERT INTO head VALUES ('hq', 0), ('van', 0), ('desk', 0);
{format_series(len(SITES) * BULK_ROW_COUNT)} INSERT INTO bulk SELECT value - 1, 0 FROM series;
"""
TABLE_QUERY = """
SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB '*syncline_*' AND name NOT GLOB 'sqlite_*'
"""
TEXT_KEYS = ["a", "A", "a ", "A  ", "", " ", "é", "É", "1", "1.0", 'q"\\\n', "😀", "x" * 3000]
NUMBER_KEYS = [0, 1, -1, 2, 3, 2**53 + 1, 2**63 - 1, -(2**63)]
REAL_KEYS = [0.0, -0.0, 1.0, 0.1, 2.0**53, 2.0**63, -(2.0**63), 1e300, 5e-324, float("inf")]
ALL_KEYS = [*TEXT_KEYS, *NUMBER_KEYS, *REAL_KEYS, b"", b"a", b"\x00\xff"]
KEYS_BY_TABLE = {
    "rowid_key": [*NUMBER_KEYS, None],
    "child": [*NUMBER_KEYS, None],
    **dict.fromkeys(["nocase_key", "rtrim_key", "untyped_key", "real_key", "composite_key"], ALL_KEYS),
}
STATEMENTS = [
    "INSERT OR IGNORE INTO {table}(id, value, code) VALUES (:key, :value, :code)",
    "REPLACE INTO {table}(id, value, code) VALUES (:key, :value, :code)",
    "REPLACE INTO {table}(id, value, code) VALUES (:key, :value, :code)",
    "UPDATE {table} SET value = :value WHERE code = :code",
    "UPDATE OR REPLACE {table} SET id = :other_key WHERE id = :key",
    "UPDATE OR REPLACE {table} SET code = :code WHERE id = :key",
    "DELETE FROM {table} WHERE id = :key",
]
MIGRATIONS = [
    "ALTER TABLE nocase_key ADD column_{version} INTEGER DEFAULT {version};",
    "UPDATE real_key SET code = code % 3 + {version} % 2;",
    "UPDATE untyped_key SET value = 'version {version}' WHERE code = 1; DELETE FROM rtrim_key WHERE code = 2;",
    """CREATE TABLE copy_{version}(id INTEGER PRIMARY KEY, value);
    INSERT INTO copy_{version} SELECT id, value FROM child;""",
    "ALTER TABLE bulk ADD column_{version} INTEGER; UPDATE bulk SET column_{version} = value + 1;",
    "ALTER TABLE untyped_key RENAME value TO swap; ALTER TABLE untyped_key RENAME swap TO value;",
    """CREATE TABLE rebuilt(id REAL PRIMARY KEY, value, code INTEGER) WITHOUT ROWID;
    INSERT INTO rebuilt SELECT id, value, code FROM real_key WHERE code <> 1;
    DROP TABLE real_key; ALTER TABLE rebuilt RENAME TO real_key;""",
]
FAULT_NAMES = ["bulk", "migrate", "kill", "pause", "offline", "kill_consumer", "acknowledge", "restore", "corrupt"]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seed", type=int)
parser.add_argument("--rounds", type=int, default=6, help="number of comparisons; three faults precede each")
parser.add_argument("--faults", default=",".join(FAULT_NAMES), help="a subset of the default")
parser.add_argument("--keep", action="store_true", help="keep the sites and their logs")
OPTIONS = parser.parse_args()
COUNTS = Counter()
VIOLATIONS = []


def convert_row(row):
    return {column: {"hex": value.hex()} if isinstance(value, bytes) else value for column, value in dict(row).items()}


def list_excess_rows(rows, other_rows):
    return list(Counter(rows) - Counter(other_rows))[:2]


def read_tables(fleet, site):
    """Return the formatted rows of each replicated table of `site`, from one read transaction."""
    with fleet.open_database(site) as connection:
        connection.row_factory = sqlite3.Row
        connection.execute("BEGIN")
        names = [name for (name,) in connection.execute(TABLE_QUERY)]
        return {name: format_rows(map(convert_row, connection.execute(f"SELECT * FROM {name}"))) for name in names}


class Consumer(Mirror):
    """Applies the lines of `feed read --follow` at each commit, and checks that they hold whole transactions."""

    def __init__(self, fleet, site):
        super().__init__(fleet, site)
        self.lock = threading.Lock()
        self.process = self.thread = None

    def start_process(self):
        arguments = ["--after", self.cursor] if self.cursor else []
        command = [self.fleet.launcher, "feed", "read", self.fleet.root / self.site, self.name, "--follow", *arguments]
        with open(self.fleet.root / f"{self.site}-feed.log", "ab") as log_file:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file, start_new_session=True)
        self.fleet.servers[f"{self.site}-feed"] = self.process
        self.thread = threading.Thread(target=self.consume_lines, daemon=True)
        self.thread.start()

    def kill_process(self):
        if self.process.poll() is not None:
            VIOLATIONS.append(f"PROCESS_EXIT: feed read at {self.site}: exit code {self.process.returncode}")
        self.fleet.kill_server(f"{self.site}-feed")
        self.thread.join()

    def consume_lines(self):
        lines = []
        with open(self.fleet.root / f"{self.site}-feed.jsonl", "ab") as record_file:
            for text in self.process.stdout:
                if not text.endswith(b"\n"):
                    break
                record_file.write(text)
                lines.append(json.loads(text))
                if lines[-1]["operation"] == "commit":
                    with self.lock:
                        for line in lines:
                            self.apply_line(line)
                            COUNTS[line.get("reason", line["operation"])] += 1
                        self.check_transactions()
                    lines = []

    def check_transactions(self):
        for index, author in enumerate(SITES):
            sequences = [row["sequence"] for row in self.rows_by_table["ledger"].values() if row["author"] == author]
            head = self.rows_by_table["head"][json.dumps({"author": author})]["sequence"]
            values = {row["value"] for row in self.rows_by_table["bulk"].values() if row["id"] % len(SITES) == index}
            if max(sequences, default=0) != head or len(values) != 1:
                VIOLATIONS.append(f"PARTIAL_TRANSACTION: {self.site} at {self.cursor}: {author=} {head=} {values=}")

    def find_differences(self):
        expected = read_tables(self.fleet, self.site)
        with self.lock:
            actual = {name: format_rows(rows.values()) for name, rows in self.rows_by_table.items()}
        return {
            name: {
                "missing": list_excess_rows(expected.get(name), actual.get(name)),
                "excess": list_excess_rows(actual.get(name), expected.get(name)),
            }
            for name in expected.keys() | actual.keys()
            if expected.get(name) != actual.get(name)
        }


class Writer:
    """Saves random transactions at `site` whenever `lock` is free."""

    def __init__(self, fleet, site):
        self.fleet, self.site = fleet, site
        self.random = random.Random(f"{OPTIONS.seed} {site}")
        self.lock = threading.Lock()
        self.sequence = 0
        self.confirmed_sequences = []
        self.is_bulk_due = False

    def run_saves(self, running):
        while running.wait():
            with self.lock:
                if running.is_set():
                    try:
                        self.save_transaction()
                    except sqlite3.Error as error:
                        VIOLATIONS.append(f"CLIENT_ERROR: {self.site}: {error}")
            time.sleep(0.15)

    def save_transaction(self):
        self.sequence += 1
        with self.fleet.open_database(self.site) as connection:
            connection.executescript("PRAGMA foreign_keys = ON; BEGIN IMMEDIATE")
            connection.execute("INSERT INTO ledger VALUES (?, ?)", (self.site, self.sequence))
            for _ in range(6):
                table = self.random.choice(list(KEYS_BY_TABLE))
                key, other_key = self.random.choices(KEYS_BY_TABLE[table], k=2)
                values = {
                    "key": key,
                    "other_key": other_key,
                    "value": self.random.choice(ALL_KEYS),
                    "code": self.random.randrange(4),
                }
                try:
                    connection.execute(self.random.choice(STATEMENTS).format(table=table), values)
                except sqlite3.IntegrityError:
                    COUNTS["refused_statements"] += 1
            if self.is_bulk_due:
                self.is_bulk_due = False
                parameters = (self.sequence, len(SITES), SITES.index(self.site))
                connection.execute("UPDATE bulk SET value = ? WHERE id % ? = ?", parameters)
            connection.execute("UPDATE head SET sequence = ? WHERE author = ?", (self.sequence, self.site))
            connection.execute("COMMIT")
        self.confirmed_sequences.append(self.sequence)
        COUNTS["transactions"] += 1


class Run:
    """The faults and comparisons of one seed."""

    def __init__(self, fleet):
        self.fleet = fleet
        self.random = random.Random(OPTIONS.seed)
        self.running = threading.Event()
        self.writers = {site: Writer(fleet, site) for site in SITES}
        self.consumers = {site: Consumer(fleet, site) for site in SITES}
        self.faults = []
        self.migrations = self.random.sample(MIGRATIONS, len(MIGRATIONS))

    def start_site(self, site):
        if site == "hq":
            self.fleet.start_server(site)
        else:
            start_command(self.fleet, site, "sync", site, "--watch")

    def start_fleet(self):
        self.fleet.uses_barrier = False
        self.fleet.start_headquarters(SCHEMA_SQL)
        self.fleet.add_devices(*SITES[1:])
        for site in SITES:
            run_feed_command(self.fleet, "create", site, "mirror")
            self.fleet.run_command("backup", site, self.fleet.root / f"{site}.backup")
            if site != "hq":
                self.start_site(site)
            self.consumers[site].start_process()
            threading.Thread(target=self.writers[site].run_saves, args=[self.running], daemon=True).start()

    def replace_database(self, kind, site):
        with self.writers[site].lock:
            self.consumers[site].kill_process()
            self.fleet.kill_server(site)
            if kind == "corrupt":
                corrupt_table(self.fleet, site, "bulk")
                self.fleet.run_command("sync", site, expected_code=None)
            else:
                self.fleet.run_command("restore", site, self.fleet.root / f"{site}.backup")
            self.start_site(site)
            self.consumers[site].start_process()

    def inject_fault(self):
        self.faults = self.faults or self.random.sample(names := OPTIONS.faults.split(","), len(names))
        kind = self.faults.pop()
        site = self.random.choice(SITES[kind == "corrupt" :])
        print(time.strftime("%X"), kind, site, flush=True)
        COUNTS[f"{kind}_faults"] += 1
        if kind == "bulk":
            for writer in self.writers.values():
                writer.is_bulk_due = True
        elif kind == "migrate":
            for _ in range(2):
                self.migrations.append(sql := self.migrations.pop(0))
                self.fleet.schema_version += 1
                version = self.fleet.schema_version
                (self.fleet.root / f"migrations/V{version}__change.sql").write_text(sql.format(version=version))
            arguments = ["migrate", "hq", self.fleet.root / "migrations", "--yes"]
            if not poll_until(lambda: self.fleet.run_command(*arguments, expected_code=None).returncode == 0, 30):
                self.fleet.run_command(*arguments)
        elif kind in ("kill", "offline"):
            self.fleet.kill_server(site)
            for writer in self.writers.values():
                writer.is_bulk_due = kind == "offline"
            time.sleep(4 if kind == "offline" else 0)
            self.start_site(site)
        elif kind == "pause":
            process = self.random.choice([self.fleet.servers[site], self.consumers[site].process])
            process.send_signal(signal.SIGSTOP)
            time.sleep(3)
            process.send_signal(signal.SIGCONT)
        elif kind == "kill_consumer":
            self.consumers[site].kill_process()
            self.consumers[site].start_process()
        elif kind == "acknowledge":
            for site, consumer in self.consumers.items():
                if consumer.cursor:  # A cursor from before a restore is refused, so the exit code is not checked.
                    arguments = ["acknowledge", self.fleet.root / site, consumer.name, consumer.cursor]
                    subprocess.run([self.fleet.launcher, "feed", *arguments], timeout=300)
        else:
            self.replace_database(kind, site)
        time.sleep(self.random.uniform(0.5, 2))

    def find_differences(self):
        expected = {(site, sequence) for site in SITES for sequence in self.writers[site].confirmed_sequences}
        differences = {}
        for site in SITES:
            if missing := expected - set(self.fleet.query_rows(site, "SELECT author, sequence FROM ledger")):
                differences[f"MISSING_TRANSACTION {site}"] = sorted(missing)[:3]
            elif mirror_differences := self.consumers[site].find_differences():
                differences[f"MIRROR {site}"] = mirror_differences
        return differences

    def compare_mirrors(self):
        self.running.clear()
        for writer in self.writers.values():
            with writer.lock:
                pass
        if not poll_until(lambda: not self.find_differences(), TIMEOUT_S, 1):
            check_equal(self.find_differences(), {}, f"differences after {TIMEOUT_S=} ({VIOLATIONS[:3]})")
        check_true(not VIOLATIONS, f"{len(VIOLATIONS)} violations: {VIOLATIONS[:3]}")
        COUNTS["comparisons"] += 1
        COUNTS["page_writer_comparisons"] += self.fleet.get_status("van")["merge_writer"] == "page"


def run_feed_load(fleet, _):
    run = Run(fleet)
    try:
        run.start_fleet()
        for _ in range(OPTIONS.rounds):
            run.running.set()
            for _ in range(3):
                run.inject_fault()
            run.compare_mirrors()
        for site in SITES:
            check_equal(fleet.query_rows(site, "PRAGMA integrity_check"), [("ok",)], f"INTEGRITY: {site}")
    finally:
        run.running.clear()
        print("RESULT", json.dumps(COUNTS, sort_keys=True))


run_scenario(run_feed_load)
