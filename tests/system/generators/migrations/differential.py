#!/usr/bin/env python3
"""Seeded differential test of migrations and late edits on real processes, with plain SQLite as the oracle.

Run it from a checkout's root: differential.py --sizes small,large --first-seed 1 --seed-count 10
A seed gives the same schema and migrations at every size. Each edit is made while its schema version is the
newest, and is delivered late, so the oracle runs all edits and files in wall-time order. Exits 1 if a history fails.
--features adds other kinds of statements, sites and faults to each history.
"""

import argparse
import contextlib
import copy
import dataclasses
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import socketserver
import sqlite3
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from aging_features import BusyPinnedWriter, IdleAuthorUpgrade, LostDepotEdits, RepairAfterFork
from correction_features import CorrectedStatements
from fault_features import DriftRepair, HeadquartersRestore, PinnedReader, SiteFiles, WatchingProcess
from fleet import Fleet, SetupError, get_skewed_environment
from migration_generator import Column, MigrationGenerator, Table
from recovery_features import InterruptedBackfill, KilledReplacement, LiveRestore, MergeDuringMigrate, RevokedDepot
from support.migrations import write_migration
from statement_features import (
    PREMATURE_PRAGMA,
    ClientConstraints,
    DataStatements,
    FullTextIndex,
    LateValues,
    StoredColumn,
    TransformChain,
)


@dataclasses.dataclass(frozen=True)
class Size:
    row_counts: tuple[int, int, int]  # Of the tables job, visit and price.
    padding_length: int
    offline_edit_count: int  # For each offline laptop.
    online_edit_count: int  # After each migration.
    backlog_megabytes: int = 0  # Even seeds add this much log, so that the offline laptops load a snapshot.
    java_options: str = ""


SIZES = {
    "small": Size((300, 100, 100), 20, 300, 40),  # Below every threshold.
    "forced": Size((1_000, 300, 300), 100, 1_000, 200, 36, "-Dsyncline.merge.writer=page"),
    "outbox": Size((3_000, 1_000, 300), 20, 12_000, 1_500, 36),  # Small tables, large seals and merges.
    "medium": Size((12_000, 4_000, 6_000), 600, 9_000, 1_000, 72),  # 8 MB: only transforms and rebuilds run online.
    "large": Size((50_000, 12_000, 12_000), 850, 20_000, 5_500, 180),  # 50 MB: every scan runs online.
    "huge": Size((500_000, 100_000, 150_000), 100, 160_000, 30_000),  # Above the limits of one seal and one merge plan.
}
# `--features all` selects these. Their number and order decide the histories of the seeds in .ci/run.
STANDARD_FEATURES = {
    "pin": PinnedReader,
    "late-values": LateValues,
    "data-statements": DataStatements,
    "restore": HeadquartersRestore,
    "transform-chain": TransformChain,
    "stored-column": StoredColumn,
    "full-text": FullTextIndex,
    "watch": WatchingProcess,
    "constraints": ClientConstraints,
    "repair": DriftRepair,
    "site-files": SiteFiles,
}
FEATURES = STANDARD_FEATURES | {
    "merge-during-migrate": MergeDuringMigrate,
    "interrupted-backfill": InterruptedBackfill,
    "killed-replacement": KilledReplacement,
    "live-restore": LiveRestore,
    "revoked-depot": RevokedDepot,
    "corrections": CorrectedStatements,
    # These advance the clocks, so they must be last.
    "idle-author-upgrade": IdleAuthorUpgrade,
    "busy-pinned-writer": BusyPinnedWriter,
    "repair-after-fork": RepairAfterFork,
    "lost-depot-edits": LostDepotEdits,
}
WRITERS = ["online", "offline", "intermittent", "hq"]
INTERMEDIATE_USER_VERSION = 1_000_000  # Laptops save no edits between the files of one `migrate`.
PARTITION_COUNT = 8  # A writer owns the row numbers with its index as the remainder; the other rows are shared.
SLOW_LINK_BYTES_PER_SECOND = 1_000_000  # Below 130 Mbit/s, a device downloads only a snapshot's changed rows.


@contextlib.contextmanager
def open_throttled_proxy(target_address: str, bytes_per_second: int) -> Iterator[str]:
    """Yield the address of a loopback proxy to `target_address`."""

    def copy_stream(source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                target.sendall(data)
                time.sleep(len(data) / bytes_per_second)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)

    class RequestHandler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            host, port = target_address.split(":")
            with socket.create_connection((host, int(port))) as upstream:
                threading.Thread(target=copy_stream, args=(self.request, upstream), daemon=True).start()
                copy_stream(upstream, self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), RequestHandler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


class History:
    def __init__(self, fleet: Fleet, seed: int, size: Size, options: argparse.Namespace) -> None:
        self.fleet, self.size, self.options = fleet, size, options
        self.generator = MigrationGenerator(seed, options.table_count)
        self.schedule = random.Random(f"schedule {seed}")
        self.random = random.Random(f"edits {seed}")
        self.value_counter = itertools.count(100_000_007, 3)
        self.next_block = max(size.row_counts) // PARTITION_COUNT + 1
        self.oracle = sqlite3.connect(fleet.root / "oracle.db", isolation_level=None)
        self.oracle.execute("PRAGMA synchronous = OFF")
        self.oracle.execute("PRAGMA foreign_keys = ON")
        self.script = [self.generator.format_schema()]
        self.refusals: list[str] = []
        self.sync_failures: list[str] = []
        self.events: set[str] = set()
        self.has_backlog, self.has_slow_link, self.has_local_triggers = seed % 2 == 0, seed % 4 == 0, seed % 3 == 0
        self.fixed_tables: list[Table] = []  # Laptops edit these, and only a feature migrates them.
        self.clock_offset_days = 0
        feature_count = options.features_per_history or len(options.features)
        names = {options.features[(seed * feature_count + i) % len(options.features)] for i in range(feature_count)}
        self.feature_names = [name for name in FEATURES if name in names]
        self.features = [FEATURES[name](self, seed) for name in self.feature_names]

    def update_environment(self) -> None:
        environment = get_skewed_environment(f"{self.clock_offset_days:+}d") if self.clock_offset_days else os.environ
        self.fleet.environment = environment | {"JAVA_OPTS": f"{os.getenv('JAVA_OPTS', '')} {self.size.java_options}"}

    def migrate_oracle(self, schema_version: int, sql: str) -> None:
        self.oracle.executescript(sql.replace(PREMATURE_PRAGMA, ""))
        for feature in self.features:
            feature.record_version(schema_version)

    def create_value(self, column: Column, allows_null: bool) -> object:
        """Non-NULL values are unique, so an UPDATE of a shared row is never a no-op at its author."""
        number = next(self.value_counter) + self.random.getrandbits(1)
        if allows_null and not column.is_not_null and self.random.random() < 0.15:
            return None
        if column.type == "TEXT":
            return f"{'aZmB'[number % 4]}{str(number)[::-1]}" + "y" * 5000 * (number % 997 == 0)
        return (
            number
            if column.type == "INTEGER"
            else str(number).encode()
            if column.type == "BLOB"
            else number + number % 4 / 4
        )

    def create_row(self, table: Table, row_number: int, padding_length: int) -> tuple[object, ...]:
        return (
            *table.get_key_values(row_number),
            *[f"{row_number:x}".ljust(padding_length, ".")] * table.has_padding,
            *(self.create_value(column, True) for column in table.list_writable_columns()),
        )

    @staticmethod
    def format_insert(table: Table) -> str:
        names = table.list_inserted_names()
        return f"INSERT INTO {table.name} ({', '.join(names)}) VALUES ({', '.join('?' * len(names))})"

    def generate_edits(self, site: str, tables: list[Table], edit_count: int) -> list[tuple[str, tuple[object, ...]]]:
        edits = []
        partition = WRITERS.index(site)
        candidates = [table for table in tables + tables[:1] * 2 + self.fixed_tables if table.has_laptop_edits]
        for _ in range(edit_count):
            table = self.random.choice(candidates)
            condition = " AND ".join(f"{name} = ?" for name in table.get_key_names())
            is_owned = self.random.random() < 0.5
            block = self.random.randrange(self.random.choice([self.next_block, self.next_block // 10 + 1]))
            row_number = block * PARTITION_COUNT + (
                partition if is_owned else self.random.randrange(len(WRITERS), PARTITION_COUNT)
            )
            key = table.get_key_values(row_number)
            choice = self.random.random()
            if choice < 0.15:
                edits.append(
                    (
                        self.format_insert(table),
                        self.create_row(table, self.next_block * PARTITION_COUNT + partition, 30),
                    )
                )
                self.next_block += 1
            elif choice < 0.25:
                edits.append((f"DELETE FROM {table.name} WHERE {condition}", key))
                if is_owned and choice < 0.21:
                    edits.append((self.format_insert(table), self.create_row(table, row_number, 30)))
            else:
                columns = self.random.sample(table.list_writable_columns(), self.random.randint(1, 2))
                assignments = ", ".join(f"{column.name} = ?" for column in columns)
                edits.append(
                    (
                        f"UPDATE {table.name} SET {assignments} WHERE {condition}",
                        (*(self.create_value(column, is_owned) for column in columns), *key),
                    )
                )
        return edits

    def save_edits(self, site: str, tables: list[Table], edit_count: int, expected_user_version: int) -> bool:
        """Commit `edit_count` row changes at `site` and in the oracle. Return False if the site has another
        user_version."""
        transaction_size = self.random.choice([20, 500, edit_count])
        with self.fleet.open_database(site) as connection:
            connection.execute("PRAGMA synchronous = NORMAL")
            while edit_count > 0:
                edits = self.generate_edits(site, tables, min(transaction_size, edit_count))
                connection.execute("BEGIN IMMEDIATE")
                if connection.execute("PRAGMA user_version").fetchone()[0] != expected_user_version:
                    return False
                # SQLite 3.40 reports "no such table" if a trigger first opens an FTS5 table under a stale schema.
                connection.execute("SELECT 1 FROM sqlite_schema LIMIT 1").fetchall()
                edit_count -= sum(connection.execute(*edit).rowcount > 0 for edit in edits)
                connection.execute("COMMIT")
                self.oracle.execute("BEGIN")
                for edit in edits:
                    self.oracle.execute(*edit)
                self.oracle.execute("COMMIT")
        time.sleep(0.02)  # The next edit, at any site, gets a later wall time.
        return True

    def sync_while_saving(
        self, site: str, tables: list[Table], expected_user_version: int, address: str | None = None
    ) -> None:
        with ThreadPoolExecutor(1) as executor:
            sync_result = executor.submit(self.sync_device, site, address)
            while not sync_result.done():
                self.save_edits(site, tables, 3, expected_user_version)
                self.events.update(f"{site}: changed rows" for _ in (self.fleet.root / site).glob("snapshots/*.copy-*"))
                time.sleep(0.03)
            sync_result.result()

    def create_backlog(self) -> None:
        """Overwrite 6 MB of blobs repeatedly. The oracle does not have these rows."""
        for _ in range(self.size.backlog_megabytes // 6):
            self.fleet.execute_sql(
                "online",
                """WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 60)
                INSERT OR REPLACE INTO photo SELECT i, randomblob(100000) FROM series""",
            )
        self.sync_device("online")

    def sync_device(self, site: str, address: str | None = None) -> None:
        result = self.fleet.run_command(
            "sync", site, "--depot", address or self.fleet.addresses["hq"], expected_code=None
        )
        if result.returncode != 0:  # The history continues, so that the comparison shows which rows differ.
            self.sync_failures.append(f"sync {site}: exit {result.returncode}: {result.stderr[-400:]}")
        self.events.update(
            f"{site}: {match}"
            for match in re.findall(
                r"snapshot|under the write lock|repair\w*|WARN.{0,120}", result.stdout + result.stderr
            )
        )

    def publish_files(self, user_version: int) -> dict[int, str]:
        """Run one successful `migrate`, and return its files by schema version."""
        fleet, previous_version = self.fleet, self.fleet.schema_version
        leading_files = [sql for feature in self.features for sql in feature.generate_files(user_version)]
        statements = [sql for feature in self.features if (sql := feature.generate_statements(user_version))]
        while len(self.refusals) < 10:
            previous_tables = copy.deepcopy(self.generator.tables)
            parts = statements + [
                self.generator.generate_migration(self.options.definitions_only)
                for _ in range(2 if self.options.several_files else 1)
            ]
            parts[-1] += f"PRAGMA user_version = {user_version};\n"
            files = leading_files + (parts if self.options.several_files else ["".join(parts)])
            if len(files) > 1:
                files[0] += f"PRAGMA user_version = {INTERMEDIATE_USER_VERSION};\n"
            for sql in files:
                write_migration(fleet, sql)
            try:
                fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes")
                files_by_version = dict(enumerate(files, previous_version + 1))
                self.script += [f"-- V{version}\n{sql}" for version, sql in files_by_version.items()]
                return files_by_version
            except SetupError as error:
                self.refusals.append(f"{parts[-1]}{error}")
                for version in range(previous_version + 1, fleet.schema_version + 1):
                    (fleet.root / f"migrations/V{version}__change.sql").unlink()
                fleet.schema_version = previous_version
                self.generator.tables = previous_tables
        raise SetupError("migrate refused 10 files")

    def run_history(self) -> list[str]:
        fleet, size, generator = self.fleet, self.size, self.generator
        self.oracle.executescript(self.script[0] + "CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB); BEGIN")
        for table, row_count in zip(
            generator.tables, itertools.chain(size.row_counts, itertools.repeat(size.row_counts[1]))
        ):
            self.oracle.executemany(
                self.format_insert(table),
                (self.create_row(table, number, size.padding_length) for number in range(row_count)),
            )
        self.oracle.execute("COMMIT")
        for feature in self.features:
            feature.prepare_schema()
            feature.record_version(1)
        self.update_environment()
        fleet.start_headquarters(base_database=fleet.root / "oracle.db")
        fleet.add_devices("online", "offline", "intermittent")
        if self.has_local_triggers:
            fleet.execute_sql(
                "offline",
                """CREATE TABLE local_total AS SELECT count(*) AS row_count FROM job;
                CREATE TRIGGER local_total_insert AFTER INSERT ON job BEGIN UPDATE local_total SET row_count = row_count + 1; END;
                CREATE TRIGGER local_total_delete AFTER DELETE ON job BEGIN UPDATE local_total SET row_count = row_count - 1; END""",
            )
        # The other features require an upgraded fleet.
        for feature in sorted(self.features, key=lambda feature: not isinstance(feature, IdleAuthorUpgrade)):
            feature.prepare_sites()
        migration_count = self.options.migration_count
        reconnect_index = self.schedule.randrange(1, migration_count)
        is_pinned, is_offline_first = self.schedule.random() < 0.4, self.schedule.random() < 0.5
        self.save_edits("hq", generator.tables, size.online_edit_count, 0)
        self.save_edits("offline", generator.tables, size.offline_edit_count, 0)
        self.save_edits("intermittent", generator.tables, size.online_edit_count, 0)
        for index in range(1, migration_count + 1):
            previous_tables = copy.deepcopy(generator.tables)
            self.save_edits("online", previous_tables, self.schedule.choice([10, size.online_edit_count]), index - 1)
            with contextlib.ExitStack() as stack:
                for feature in self.features:
                    stack.enter_context(feature.surround_publication(index))
                files_by_version = self.publish_files(index)
            self.sync_while_saving("online", previous_tables, index - 1)
            for _ in range(20):  # A round can end before headquarters' server has applied the migration.
                if fleet.query_rows("online", "PRAGMA user_version") == [(index,)]:
                    break
                self.sync_device("online")
            else:
                raise SetupError(f"online did not reach user_version={index} in 20 rounds")
            for schema_version, sql in files_by_version.items():
                self.migrate_oracle(schema_version, sql)
            for feature in self.features:
                feature.finish_step(index)
            if index == reconnect_index:
                self.script.append(f"-- intermittent syncs; is_pinned={is_pinned}\n")
                self.sync_device("intermittent")
                if is_pinned:
                    fleet.run_command("pin", "intermittent", fleet.schema_version)
                self.save_edits("intermittent", generator.tables, size.offline_edit_count, index)
        self.save_edits("online", generator.tables, size.online_edit_count, migration_count)
        if self.has_backlog:
            self.create_backlog()
        with open_throttled_proxy(fleet.addresses["hq"], SLOW_LINK_BYTES_PER_SECOND) as proxy_address:
            for site in (
                ["offline", "online", "intermittent"] if is_offline_first else ["online", "intermittent", "offline"]
            ):
                for feature in self.features:
                    feature.reconnect_site(site)
                self.sync_while_saving(
                    site,
                    generator.tables,
                    migration_count,
                    proxy_address if self.has_slow_link and site == "offline" else None,
                )
        if is_pinned:
            fleet.run_command("unpin", "intermittent")
        for feature in self.features:
            feature.finish_history()
        for site in fleet.devices + fleet.devices[:-1]:
            self.sync_device(site)
        fleet.add_devices("joined")
        self.sync_device("joined")
        if not self.compare_sites():
            return []
        for site in fleet.devices * 2:  # Excludes a difference that is only replication lag.
            self.sync_device(site)
        self.events.add("extra rounds")
        return self.compare_sites()

    def compare_sites(self) -> list[str]:
        return [
            f"{site}: {difference}" for site in ["hq", *self.fleet.devices] for difference in self.compare_site(site)
        ]

    def compare_site(self, site: str) -> list[str]:
        with self.fleet.open_database(site) as connection:
            differences = [
                f"integrity_check: {row[0]}"
                for row in connection.execute("PRAGMA integrity_check(3)")
                if row != ("ok",)
            ]
            connection.execute("ATTACH ? AS oracle", (str(self.fleet.root / "oracle.db"),))
            if self.has_local_triggers and site == "offline":
                totals = connection.execute(
                    f"SELECT (SELECT count(*) FROM main.{self.generator.tables[0].name}), row_count FROM local_total"
                ).fetchone()
                differences += [f"local_total.row_count: (expected, actual) = {totals}"] * (totals[0] != totals[1])
            for table in self.generator.tables + self.fixed_tables:
                names, actual_names = (
                    [row[1] for row in connection.execute(f"PRAGMA {schema}.table_xinfo({table.name})")]
                    for schema in ("oracle", "main")
                )
                missing_indexes = set(table.indexes) - {
                    row[1] for row in connection.execute(f"PRAGMA main.index_list({table.name})")
                }
                if names != actual_names or missing_indexes:
                    differences.append(
                        f"{table.name}: expected columns {names}, got {actual_names}; missing indexes {missing_indexes}"
                    )
                    continue
                join = f"FROM oracle.{table.name} AS expected JOIN main.{table.name} AS actual USING ({', '.join(table.get_key_names())})"
                tests = [
                    f"(+actual.{name} IS NOT +expected.{name} COLLATE BINARY OR typeof(actual.{name}) <> typeof(expected.{name}))"
                    for name in names
                ]
                common_count, *difference_counts = connection.execute(
                    f"SELECT count(*), {', '.join(f'sum{test}' for test in tests)} {join}"
                ).fetchone()
                row_counts = [
                    connection.execute(f"SELECT count(*) FROM {schema}.{table.name}").fetchone()[0]
                    for schema in ("oracle", "main")
                ]
                if row_counts != [common_count] * 2:
                    differences.append(
                        f"{table.name}: expected {row_counts[0]} rows, got {row_counts[1]}, with {common_count} common keys"
                    )
                for name, test, difference_count in zip(names, tests, difference_counts):
                    if difference_count:
                        example = connection.execute(
                            f"SELECT id, expected.{name}, actual.{name} {join} WHERE {test}"
                        ).fetchone()
                        differences.append(
                            f"{table.name}.{name}: {difference_count} of {common_count} rows differ; (id, expected, actual) = {example!r:.120}"
                        )
        return differences + [difference for feature in self.features for difference in feature.compare_site(site)]


def run_seed(seed: int, size_name: str, options: argparse.Namespace) -> dict[str, object] | None:
    if time.time() > options.deadline:
        return None
    start_time = time.monotonic()
    fleet = Fleet(Path(tempfile.mkdtemp(prefix=f"sizes-{size_name}-{seed}-")))
    history = History(fleet, seed, SIZES[size_name], options)
    failures = ["interrupted"]
    try:
        failures = history.run_history()
    except (SetupError, sqlite3.Error) as error:
        failures = [f"{type(error).__name__}: {error}"]
        traceback.print_exc()
    finally:
        for site in list(fleet.servers):
            fleet.kill_server(site)
        history.oracle.close()
        with contextlib.suppress(FileNotFoundError):
            history.events.update(
                f"hq: {match}"
                for match in re.findall(
                    r"(?:WARN|ERROR|under the write lock).{0,160}", (fleet.root / "hq.log").read_text()
                )
            )
        failures += history.sync_failures[:3]
        failures += [
            event for event in sorted(history.events) + history.refusals if re.search("corrupt|cannot compact", event)
        ]
        if not (failures and options.keep):
            shutil.rmtree(fleet.root, ignore_errors=True)
    return {
        "seed": seed,
        "size": size_name,
        "features": history.feature_names,
        "duration_s": round(time.monotonic() - start_time),
        "failures": failures,
        "refusals": history.refusals,
        "events": sorted(history.events),
        "script": re.sub(r"(?m)^(.{1000}).+", r"\1...", "".join(history.script)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", default="small,large", help=f"comma-separated, of {', '.join(SIZES)}")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--migration-count", type=int, default=6)
    parser.add_argument("--table-count", type=int, default=3, help="more tables also give each file more statements")
    parser.add_argument("--definitions-only", action="store_true", help="generate no transforms or rebuilds")
    parser.add_argument("--several-files", action="store_true", help="publish several files with each `migrate`")
    parser.add_argument(
        "--features", nargs="+", default=[], choices=[*FEATURES, "all"], help=f"all: {', '.join(STANDARD_FEATURES)}"
    )
    parser.add_argument("--features-per-history", type=int, help="consecutive seeds rotate through --features")
    parser.add_argument("--worker-count", type=int, default=2)
    parser.add_argument("--timeout-s", type=float, default=3600, help="no history starts after this many seconds")
    parser.add_argument("--keep", action="store_true", help="keep the directories of failed histories")
    options = parser.parse_args()
    if options.features_per_history and not options.features:
        parser.error("--features-per-history requires --features")
    if "all" in options.features:
        options.features = [name for name in FEATURES if name in STANDARD_FEATURES or name in options.features]
    options.deadline = time.time() + options.timeout_s
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    outcomes: dict[str, list[bool]] = {name: [] for name in options.sizes.split(",")}
    with ProcessPoolExecutor(options.worker_count) as executor:
        seeds = range(options.first_seed, options.first_seed + options.seed_count)
        for future in as_completed(
            [executor.submit(run_seed, seed, name, options) for seed in seeds for name in outcomes]
        ):
            if result := future.result():
                outcomes[result["size"]].append(bool(result["failures"]))
                print(json.dumps(result), flush=True)
    for name, results in outcomes.items():
        print(f"{name}: {sum(results)} of {len(results)} histories failed", file=sys.stderr)
    sys.exit(any(map(any, outcomes.values())))


if __name__ == "__main__":
    main()
