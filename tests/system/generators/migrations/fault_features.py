"""Features of differential.py that add operators' commands, second processes and faults. None changes the oracle's result."""

import contextlib
import shutil
import sqlite3
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed

from fleet import wait_until
from history_feature import HistoryFeature
from migration_generator import Table
from support.recovery import corrupt_table
from statement_features import format_rebuild
from support.page_writer import format_series


class PinnedReader(HistoryFeature):
    """A pinned laptop syncs after every step, while files move values between two columns that both stay."""

    def prepare_schema(self) -> None:
        self.row_count = self.history.size.row_counts[1]
        self.oracle.executescript(
            f"""CREATE TABLE ticket(id INTEGER PRIMARY KEY, owner TEXT, reviewer TEXT);
            {format_series(self.row_count)} INSERT INTO ticket SELECT i, 'o' || i, 'r' || i FROM series"""
        )
        self.pin_step = self.random.randrange(1, self.step_count)
        self.columns = ["owner", "reviewer"]  # The target of the last move is first.
        self.violations: list[str] = []

    def prepare_sites(self) -> None:
        self.fleet.add_devices("pinned", "dispatcher")

    def generate_statements(self, step: int) -> str:
        if step <= self.pin_step:
            return ""
        self.random.shuffle(self.columns)
        target, source = self.columns
        return f"UPDATE ticket SET {target} = {source}, {source} = {self.random.choice(['NULL', repr('pool')])};\n"

    def finish_step(self, step: int) -> None:
        """`dispatcher` writes each column in a batch of its own, with values that name the column."""
        self.history.sync_device("dispatcher")
        for column in self.columns:
            sql = f"UPDATE ticket SET {column} = '{column} {step}' WHERE id % 2 = {self.random.randrange(2)}"
            self.fleet.execute_sql("dispatcher", sql)
            self.oracle.execute(sql)
            self.history.sync_device("dispatcher")
        self.history.sync_device("pinned")
        if step == self.pin_step:
            self.fleet.run_command("pin", "pinned", self.fleet.schema_version)
        query = "SELECT * FROM ticket WHERE owner LIKE 'reviewer %' OR reviewer LIKE 'owner %' LIMIT 1"
        self.violations += [
            f"ticket: a value is in the wrong column at step={step}: {row}"
            for row in self.fleet.query_rows("pinned", query)
        ]

    def finish_history(self) -> None:
        self.history.sync_device("pinned")
        self.fleet.run_command("unpin", "pinned")

    def compare_site(self, site: str) -> list[str]:
        return self.compare_tables(site, "ticket") + self.violations * (site == "pinned")


class HeadquartersRestore(HistoryFeature):
    """Headquarters publishes through another depot, loses its disk before it serves again, and is restored."""

    def prepare_sites(self) -> None:
        self.fleet.add_depot("north")
        self.steps = self.random.sample(range(1, self.step_count + 1), (self.step_count + 1) // 2)

    @contextlib.contextmanager
    def surround_publication(self, step: int) -> Iterator[None]:
        if step not in self.steps:
            yield
            return
        fleet, backup_file = self.fleet, self.fleet.root / "hq.backup"
        fleet.run_command("backup", "hq", backup_file)
        fleet.kill_server("hq")
        yield
        shutil.rmtree(fleet.root / "hq")
        fleet.run_command("restore", "hq", backup_file)
        fleet.start_server("hq")
        wait_until(lambda: fleet.query_rows("hq", "PRAGMA user_version") == [(step,)], "hq migrates again", 300)


class WatchingProcess(HistoryFeature):
    """`sync --watch` races each `sync` of the online laptop, and the other laptops' rounds when they reconnect."""

    def prepare_sites(self) -> None:
        self.start_watching("online")

    def start_watching(self, site: str) -> None:
        fleet = self.fleet
        with open(fleet.root / f"{site}.log", "ab") as log_file:
            fleet.servers[site] = subprocess.Popen(
                [fleet.launcher, "sync", fleet.root / site, "--watch"],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
                env=fleet.environment,
            )

    def reconnect_site(self, site: str) -> None:
        if site not in self.fleet.servers:
            self.start_watching(site)

    def compare_site(self, site: str) -> list[str]:
        process = self.fleet.servers.get(site)
        return [f"{process.args[1]} exited with {process.returncode}"] if process and process.poll() is not None else []


class DriftRepair(HistoryFeature):
    """A tool changes the schema of a laptop that edits no row, so `repair` must change no row of the fleet.

    Each repair runs at once or after the next migration. The last runs after the late edits have reached the depot.
    """

    def prepare_schema(self) -> None:
        self.oracle.executescript(
            f"""CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT);
            CREATE TABLE invoice(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer ON DELETE CASCADE);
            CREATE INDEX invoice_customer ON invoice(customer_id);
            {format_series(self.history.size.row_counts[1])} INSERT INTO customer SELECT i, 'name ' || i FROM series;
            INSERT INTO invoice SELECT id, id FROM customer"""
        )
        self.operations = self.schedule_operations(
            [self.recreate_empty_table, self.replace_column, self.rebuild_parent, self.drop_parent_and_child]
        )

    def prepare_sites(self) -> None:
        self.fleet.add_devices("drifted", "spare")
        self.fleet.run_command("pin", "spare", 1)
        orphan_sql = "PRAGMA foreign_keys = OFF; INSERT INTO invoice VALUES (0, -1); PRAGMA foreign_keys = ON"
        self.fleet.execute_sql("online", orphan_sql)
        self.oracle.executescript(orphan_sql)

    @staticmethod
    def rebuild_unchanged(table: Table) -> str:
        names = ", ".join(table.list_inserted_names())
        return f"""{table.format_sql('rebuilt')}; INSERT INTO rebuilt ({names}) SELECT {names} FROM {table.name};
            DROP TABLE {table.name}; ALTER TABLE rebuilt RENAME TO {table.name};"""

    @staticmethod
    def recreate_empty_table(table: Table) -> str:
        return f"ALTER TABLE {table.name} RENAME TO renamed; {table.format_sql()};"

    def replace_column(self, table: Table) -> str:
        column = self.random.choice(table.list_writable_columns())
        return f"""ALTER TABLE {table.name} RENAME {column.name} TO old_{column.name};
            ALTER TABLE {table.name} ADD {column.name} {column.type};"""

    @staticmethod
    def rebuild_parent(_: Table) -> str:
        return format_rebuild("customer", "id INTEGER PRIMARY KEY, name TEXT")

    @staticmethod
    def drop_parent_and_child(_: Table) -> str:
        return "DROP TABLE customer; DROP TABLE invoice;"

    def change_schema(self, sql: str) -> None:
        self.history.script.append(f"-- drifted runs: {' '.join(sql.split())}\n")
        is_rebuild = "DROP TABLE" in sql
        self.fleet.execute_sql(
            "drifted", f"PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = {is_rebuild}; BEGIN; {sql} COMMIT"
        )

    def repair_site(self) -> None:
        """`repair` exits with 1 if it lists rows for the operator to verify. The next `sync` must succeed."""
        self.fleet.run_command("sync", "drifted", expected_code=None)
        result = self.fleet.run_command("repair", "drifted", expected_code=None)
        self.history.script.append(f"-- repair exits with {result.returncode}: {result.stderr!r:.300}\n")
        self.history.sync_device("drifted")

    def finish_step(self, step: int) -> None:
        table = self.history.generator.tables[0]
        for operation in self.operations[step]:
            self.repair_site()
            self.change_schema(operation(table))
        if step == self.step_count:
            self.repair_site()
            self.history.sync_device("spare")
            reference = self.fleet.root / "spare/data.db"
            self.fleet.run_command("repair", "drifted", "--reference", reference, expected_code=None)
            self.fleet.run_command("unpin", "spare")
            self.change_schema(self.rebuild_unchanged(table))

    def finish_history(self) -> None:
        self.repair_site()

    def compare_site(self, site: str) -> list[str]:
        return self.compare_tables(site, "customer", "invoice")


class SiteFiles(HistoryFeature):
    """A laptop's data.db is lost, corrupted or restored beside a second process. Each returned commit must spread."""

    def prepare_schema(self) -> None:
        self.oracle.execute("CREATE TABLE memo(id INTEGER PRIMARY KEY, body TEXT)")
        self.operations = self.schedule_operations(
            [self.restore_beside_idle_client, self.back_up_corrupt_file, self.fetch_beside_client, self.fetch_twice]
        )
        self.backup_file = self.fleet.root / "damaged.backup"
        self.memo_count = 0

    def prepare_sites(self) -> None:
        self.fleet.add_devices("damaged")

    def save_memos(self, connection: sqlite3.Connection) -> None:
        row_count = self.history.size.offline_edit_count
        sql = f"{format_series(row_count)} INSERT INTO memo SELECT {self.memo_count} + i, 'memo ' || i FROM series"
        self.memo_count += row_count
        connection.execute(sql)
        self.oracle.execute(sql)

    def restore_beside_idle_client(self) -> None:
        with self.fleet.open_database("damaged") as connection:
            self.fleet.run_command("restore", "damaged", self.backup_file, expected_code=None)  # It may refuse.
            self.save_memos(connection)

    def back_up_corrupt_file(self) -> None:
        corrupt_table(self.fleet, "damaged", self.random.choice(["memo", self.history.generator.tables[0].name]))
        self.fleet.run_command("backup", "damaged", self.backup_file, expected_code=None)
        self.fleet.run_command("restore", "damaged", self.backup_file)

    def delete_database(self) -> None:
        for suffix in ("", "-wal", "-shm"):
            (self.fleet.root / f"damaged/data.db{suffix}").unlink(missing_ok=True)

    def fetch_beside_client(self) -> None:
        self.delete_database()
        with self.fleet.open_database("damaged") as reader:
            reader.execute("SELECT * FROM sqlite_schema").fetchall()
            if self.fleet.run_command("sync", "damaged", expected_code=None).returncode == 0:  # It may refuse.
                with self.fleet.open_database("damaged") as writer:
                    self.save_memos(writer)
                    reader.execute("SELECT * FROM sqlite_schema").fetchall()
                    self.history.sync_device("damaged")

    def fetch_twice(self) -> None:
        """One `sync` may refuse. An application saves as soon as either has succeeded."""
        self.delete_database()
        with ThreadPoolExecutor(2) as executor:
            results = [executor.submit(self.fleet.run_command, "sync", "damaged", expected_code=None) for _ in range(2)]
            for result in as_completed(results):
                if result.result().returncode == 0:
                    with self.fleet.open_database("damaged") as connection:
                        self.save_memos(connection)

    def finish_step(self, step: int) -> None:
        for operation in self.operations[step]:
            self.history.script.append(f"-- damaged: {operation.__name__}\n")
            self.fleet.run_command("backup", "damaged", self.backup_file)
            with self.fleet.open_database("damaged") as connection:
                self.save_memos(connection)
            self.history.sync_device("damaged")
            operation()
            self.history.sync_device("damaged")

    def compare_site(self, site: str) -> list[str]:
        return self.compare_tables(site, "memo")
