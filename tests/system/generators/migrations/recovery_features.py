"""Features of differential.py that interleave edits with a publication, a restore or the replacement of a file."""

import contextlib
import itertools
import json
import re
import shutil
import sqlite3

from support.depot_links import poll_until, query_log_total
from fleet import SetupError, wait_until
from history_feature import HistoryFeature
from kill_injection import kill_command_at
from support.recovery import corrupt_table
from support.migrations import VERSION_QUERY, delay_migration_commit, hold_migrate_prompt
from statement_features import format_rebuild
from support.page_writer import format_series, start_sync
from support.restores import restore_without_log


class EditedTableFeature(HistoryFeature):
    """Generates edits of the table TABLE_NAME, which must equal the oracle's at every site."""

    TABLE_NAME: str
    COLUMNS = "id INTEGER NOT NULL, code TEXT NOT NULL, note TEXT, state TEXT"

    def prepare_schema(self) -> None:
        self.max_id = 0
        self.violations: list[str] = []
        self.edit_counter = itertools.count(1)
        self.oracle.execute(f"CREATE TABLE {self.TABLE_NAME}({self.COLUMNS}, PRIMARY KEY (id))")
        self.oracle.execute(self.generate_insert(self.history.size.row_counts[1]))

    def generate_value(self, id_sql: str = "id") -> str:
        """Return an SQL expression whose value is unique to this call and to the row."""
        return f"'{self.TABLE_NAME}-{next(self.edit_counter)}-' || {id_sql}"

    def generate_condition(self, min_modulus: int = 2) -> str:
        modulus = self.random.randint(min_modulus, 2 * min_modulus)
        return f"id % {modulus} = {self.random.randrange(modulus)}"

    def generate_insert(self, row_count: int) -> str:
        id_sql = f"({self.max_id} + i)"
        self.max_id += row_count
        return f"""{format_series(row_count)} INSERT INTO {self.TABLE_NAME}
            SELECT {id_sql}, 'C' || {id_sql}, {self.generate_value('i')}, NULL FROM series;"""

    def generate_update(self, column: str | None = None) -> str:
        assignment = f"{column or self.random.choice(['note', 'state'])} = {self.generate_value()}"
        return f"UPDATE {self.TABLE_NAME} SET {assignment} WHERE {self.generate_condition()};"

    def generate_edits(self) -> str:
        statements = [
            self.generate_insert(self.random.randint(10, self.history.size.online_edit_count)),
            self.generate_update(),
            f"DELETE FROM {self.TABLE_NAME} WHERE {self.generate_condition(10)};",
        ]
        return "".join(self.random.sample(statements, len(statements)))

    def execute_sql(self, site: str, sql: str) -> None:
        self.fleet.execute_sql(site, sql)

    def commit_edits(self, site: str, sql: str | None = None) -> None:
        """Run `sql`, by default generated edits, at `site` and in the oracle."""
        sql = sql or self.generate_edits()
        self.history.script.append(f"-- {site} runs: {' '.join(sql.split())}\n")
        self.execute_sql(site, sql)
        self.oracle.executescript(sql)

    def record_migration(self, sql: str) -> None:
        """Run the feature's own migration `sql` in the oracle."""
        self.history.script.append(f"-- V{self.fleet.schema_version}\n{sql}\n")
        self.history.migrate_oracle(self.fleet.schema_version, sql)

    def wait_for_rows(self, site: str, timeout_s: float = 90) -> None:
        if not poll_until(lambda: not self.compare_tables(site, self.TABLE_NAME), timeout_s):
            differences = self.compare_tables(site, self.TABLE_NAME)
            quarantine = self.fleet.query_rows(site, "SELECT reason, edit_count FROM syncline_quarantine")
            raise SetupError(f"{site} differs after {timeout_s=}, with {quarantine=}: {differences}")

    def wait_for_migration(self, site: str) -> None:
        version = self.fleet.schema_version
        wait_until(lambda: self.fleet.query_rows(site, VERSION_QUERY) == [(version,)], f"{site} has {version=}", 180)

    def sync_with_isolated_depot(self, site: str, depot: str) -> None:
        """Ignore the exit code, which is 5 once `depot` has detected its isolation."""
        self.fleet.run_command("sync", site, "--depot", self.fleet.addresses[depot], expected_code=None)

    def compare_site(self, site: str) -> list[str]:
        return self.compare_tables(site, self.TABLE_NAME) + self.violations * (site == "hq")


class MergeDuringMigrate(EditedTableFeature):
    """Headquarters merges edits after the dry run of a key change, which omits them. It must list each value."""

    TABLE_NAME = "supply"

    def prepare_sites(self) -> None:
        self.fleet.add_devices("supplier")

    def finish_step(self, step: int) -> None:
        key = self.random.choice(["code", "code, id"]) if step % 2 else "id"
        sql = format_rebuild("supply", f"{self.COLUMNS}, PRIMARY KEY ({key})")
        self.history.sync_device("supplier")
        self.execute_sql("supplier", self.generate_edits())
        query = "SELECT note FROM supply UNION SELECT state FROM supply"
        written_values = set(self.fleet.query_rows("supplier", query))
        with hold_migrate_prompt(self.fleet, sql):
            self.history.sync_device("supplier")
            wait_until(lambda: set(self.fleet.query_rows("hq", query)) == written_values, "hq merges supply", 180)
        self.wait_for_migration("hq")
        self.record_migration(sql)
        self.history.sync_device("supplier")
        quarantine = json.loads(self.fleet.run_command("quarantine", "hq", "--json", "--limit", 100_000).stdout)
        listed_values = set(re.findall(r"supply-\d+-\d+", json.dumps(quarantine["dropped_values"])))
        if values := {value for (value,) in written_values - set(self.oracle.execute(query))} - listed_values:
            self.violations.append(f"supply: {len(values)} values are not listed at {step=}: {values!r:.120}")


class InterruptedBackfill(EditedTableFeature):
    """Headquarters crashes in a backfill, or is restored to that state. Edits on the new version must prevail."""

    TABLE_NAME = "estimate"

    def prepare_sites(self) -> None:
        self.fleet.add_depot("south")
        self.fleet.add_devices("estimator")
        self.faults = self.schedule_operations(["crash", "restore"])

    def finish_step(self, step: int) -> None:
        fleet, backup_file = self.fleet, self.fleet.root / "backfill.backup"
        for fault in self.faults[step]:
            sql = f"UPDATE estimate SET note = {self.generate_value()} || (SELECT count(*) FROM estimate);"
            self.wait_for_rows("hq")
            with delay_migration_commit(fleet, sql, "south") as migrate_process:
                if fault == "crash":
                    fleet.kill_server("hq")
                    migrate_process.kill()
                    migrate_process.wait()
                else:
                    fleet.run_command("backup", "hq", backup_file)
            self.record_migration(sql)
            if fault == "restore":
                self.wait_for_rows("south")
                fleet.kill_server("hq")
                restore_without_log(fleet, "hq", backup_file)
            self.history.script.append(f"-- hq: {fault}\n")
            self.sync_with_isolated_depot("estimator", "south")
            self.commit_edits("estimator", self.generate_update("note") + self.generate_edits())
            self.sync_with_isolated_depot("estimator", "south")
            self.commit_edits("hq", self.generate_insert(1))  # Advances its clock before `serve` starts.
            fleet.start_server("hq")
            self.wait_for_migration("hq")
            self.history.sync_device("estimator")


class KilledReplacement(EditedTableFeature):
    """`sync` is killed while it replaces a corrupt data.db with unsent edits: at each rename, and at random calls."""

    TABLE_NAME = "draft"

    def prepare_sites(self) -> None:
        self.fleet.add_devices("salvaged")
        self.call_prefixes = self.schedule_operations(["rename", "unlink", "pwrite", "fsync"])

    def kill_replacement(self, call_prefix: str, call_number: int) -> bool:
        """Return False if `sync` ended before a thread reached `call_number`."""
        fleet, is_killed = self.fleet, False
        self.commit_edits("salvaged")
        corrupt_table(fleet, "salvaged", "_syncline_vector")
        fleet.run_command("backup", "salvaged", fleet.root / "salvaged.backup", expected_code=None)  # Detects it.
        with contextlib.suppress(SetupError):
            kill_command_at(fleet, (None, call_prefix, call_number), "sync", "salvaged")
            is_killed = True
        self.history.script.append(f"-- salvaged: {call_prefix=}, {call_number=}, {is_killed=}\n")
        fleet.sync_device("salvaged")  # History.sync_device would count the expected warning as a failure.
        return is_killed

    def finish_step(self, step: int) -> None:
        for call_prefix in self.call_prefixes[step]:
            call_number = 1 if call_prefix == "rename" else self.random.randint(1, 20)
            while self.kill_replacement(call_prefix, call_number) and call_prefix == "rename":
                call_number += 1


class LiveRestore(EditedTableFeature):
    """SQLite's backup API restores a data.db under `sync --watch`, and batches arrive while it has the write lock."""

    TABLE_NAME = "ledger"

    def prepare_sites(self) -> None:
        self.fleet.add_devices("restored")

    def deliver_edits(self) -> None:
        previous_total = query_log_total(self.fleet, "restored", "head_offset")
        self.commit_edits("hq")
        wait_until(lambda: query_log_total(self.fleet, "restored", "head_offset") > previous_total, "restored pulls")

    def finish_step(self, step: int) -> None:
        self.history.sync_device("restored")
        deliveries = [self.deliver_edits]
        with (
            start_sync(self.fleet, "restored", "--watch", environment=self.fleet.environment),
            contextlib.closing(sqlite3.connect(self.fleet.root / f"restored-{step}.db")) as backup,
            self.fleet.open_database("restored") as database,
        ):
            database.backup(backup)
            for _ in range(self.random.randint(1, 3)):
                self.commit_edits("hq")
                self.wait_for_rows("restored")
            backup.backup(database, pages=1, progress=lambda *_: deliveries and deliveries.pop()())
            self.commit_edits("hq")
            self.history.sync_device("restored")


class RevokedDepot(EditedTableFeature):
    """A restored laptop regains its edits from a depot that is then revoked. They must be applied or listed."""

    TABLE_NAME = "receipt"

    def finish_history(self) -> None:
        fleet, backup_file = self.fleet, self.fleet.root / "cashier.backup"
        fleet.add_depot("west")
        fleet.add_devices("cashier")
        self.commit_edits("cashier")
        self.history.sync_device("cashier")
        self.wait_for_rows("west")
        fleet.run_command("backup", "cashier", backup_file)
        other_depots = [site for site in fleet.addresses if site != "west"]
        for depot in other_depots:
            fleet.kill_server(depot)
        row_count = self.random.randint(1, self.history.size.offline_edit_count)
        sql = self.generate_insert(row_count)
        self.execute_sql("cashier", sql)
        self.sync_with_isolated_depot("cashier", "west")
        shutil.rmtree(fleet.root / "cashier")
        fleet.run_command("restore", "cashier", backup_file)
        self.sync_with_isolated_depot("cashier", "west")
        query = f"SELECT 1 FROM receipt WHERE id = {self.max_id}"
        if not fleet.query_rows("cashier", query):
            raise SetupError(f"cashier did not regain receipt id={self.max_id}")
        fleet.kill_server("west")
        for depot in other_depots:
            fleet.start_server(depot)
        fleet.run_command("revoke", "hq", "west")
        for _ in range(2):
            self.history.sync_device("cashier")
        if fleet.query_rows("cashier", query):
            self.oracle.executescript(sql)
            return
        for site in ("cashier", "hq"):
            if (listed_count := fleet.get_status(site)["quarantined_edit_count"]) < row_count:
                self.violations.append(f"receipt: {site} has {listed_count=} for the removed {row_count=}")
