"""Features of differential.py that add kinds of migration statements and client statements."""

import contextlib
import json
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from history_feature import HistoryFeature
from migration_generator import Column, Table
from support.page_writer import format_series

# Drizzle Kit writes this between two rebuilds. Syncline runs a rebuild without cascades, so the oracle omits it.
PREMATURE_PRAGMA = "PRAGMA foreign_keys = ON /* before the last rebuild */;\n"


def format_rebuild(table_name: str, declarations: str) -> str:
    return f"""CREATE TABLE new_{table_name} ({declarations});
        INSERT INTO new_{table_name} SELECT * FROM {table_name};
        DROP TABLE {table_name};
        ALTER TABLE new_{table_name} RENAME TO {table_name};\n"""


class DataStatements(HistoryFeature):
    """Cascades, long statements, large INSERTs and key changes, on tables that only migrations write.

    The schema version therefore decides their rows, which every read on a syncing or pinned laptop must show.
    """

    TABLE_NAMES = ("part", "stock", "stock_note", "tariff")
    MAX_ROW_COUNT = 40_000  # Exceeds the keys that headquarters reserves for one INSERT.
    MAX_VALUES_ROW_COUNT = 15_000  # Exceeds the 100,000 tokens up to which `migrate` parses a statement.

    def prepare_schema(self) -> None:
        self.row_count = min(self.MAX_ROW_COUNT, 5 * self.history.size.row_counts[0])
        self.tariff_key = "id"
        self.oracle.executescript(
            f"""CREATE TABLE part(sku TEXT PRIMARY KEY, number INTEGER, cents INTEGER DEFAULT 0);
            CREATE TABLE stock(id INTEGER PRIMARY KEY, sku TEXT REFERENCES part ON UPDATE CASCADE ON DELETE CASCADE);
            CREATE INDEX stock_sku ON stock(sku);
            CREATE TABLE stock_note(stock_id INTEGER PRIMARY KEY, note TEXT);
            CREATE TABLE tariff({self.format_tariff_columns()});
            {format_series(self.row_count)} INSERT INTO part SELECT 'old-' || i, i, i % 977 FROM series;
            INSERT INTO stock SELECT {2**32} + number, sku FROM part;
            INSERT INTO stock_note SELECT min(id), 'first' FROM stock;
            INSERT INTO tariff SELECT number, 'T' || number, number + 1 FROM part"""
        )
        self.operations = self.schedule_operations(
            [
                self.update_from_values,
                self.insert_explicit_keys,
                self.rebuild_parent,
                self.change_key,
                self.change_key,
                self.convert_amounts,
                self.delete_parents,
            ]
        )
        self.digests_by_version: dict[int, tuple[object, ...]] = {}
        self.reads: set[tuple[str, int, tuple[object, ...]]] = set()

    def prepare_sites(self) -> None:
        self.fleet.add_devices("reader")

    def format_tariff_columns(self) -> str:
        default = self.random.randrange(100)
        return f"id INTEGER NOT NULL, code TEXT NOT NULL, factor INTEGER DEFAULT {default}, PRIMARY KEY ({self.tariff_key})"

    def update_from_values(self) -> str:
        numbers = self.random.sample(range(1, self.row_count + 1), min(self.row_count, self.MAX_VALUES_ROW_COUNT))
        values = ", ".join(f"({number}, 'new-{number}', {self.random.randrange(999)})" for number in numbers)
        return f"UPDATE part SET cents = column3, sku = column2 FROM (VALUES {values}) WHERE number = column1;\n"

    def insert_explicit_keys(self) -> str:
        return f"INSERT OR {self.random.choice(['IGNORE', 'REPLACE'])} INTO stock_note SELECT id, sku FROM stock;\n"

    def rebuild_parent(self) -> str:
        return (
            "PRAGMA foreign_keys = OFF;\n"
            + format_rebuild("tariff", self.format_tariff_columns())
            + PREMATURE_PRAGMA
            + format_rebuild("part", "sku TEXT PRIMARY KEY, number INTEGER, cents INTEGER DEFAULT 1")
            + "PRAGMA foreign_keys = ON;\n"
        )

    def change_key(self) -> str:
        self.tariff_key = self.random.choice([key for key in ("id", "code", "code, id") if key != self.tariff_key])
        return format_rebuild("tariff", self.format_tariff_columns())

    def convert_amounts(self) -> str:
        return "UPDATE part SET cents = cents * (SELECT min(factor) FROM tariff);\n"

    def delete_parents(self) -> str:
        return f"DELETE FROM part WHERE number > {self.row_count - self.random.randint(1, self.row_count // 10)};\n"

    def generate_statements(self, step: int) -> str:
        """Without the pragma, a file that rebuilds any table would run no cascade."""
        return "PRAGMA foreign_keys = ON;\n" + "".join(operation() for operation in self.operations[step])

    def compute_digests(self, connection: sqlite3.Connection) -> tuple[object, ...]:
        """Return the name, row count and hash of each table."""
        tables = ((name, connection.execute(f"SELECT * FROM {name}").fetchall()) for name in self.TABLE_NAMES)
        return tuple((name, len(rows), hash(frozenset(rows))) for name, rows in tables)

    def record_version(self, schema_version: int) -> None:
        self.digests_by_version[schema_version] = self.compute_digests(self.oracle)

    def record_read(self, site: str) -> None:
        with self.fleet.open_database(site) as connection:
            connection.execute("BEGIN")
            (schema_version,) = connection.execute("SELECT schema_version FROM syncline_status").fetchone()
            self.reads.add((site, schema_version, self.compute_digests(connection)))

    def finish_step(self, step: int) -> None:
        with ThreadPoolExecutor(1) as executor:
            sync_result = executor.submit(self.history.sync_device, "reader")
            while not sync_result.done():
                self.record_read("reader")
                time.sleep(0.02)
            sync_result.result()
        for site in self.fleet.devices:
            self.record_read(site)

    def compare_site(self, site: str) -> list[str]:
        return self.compare_tables(site, *self.TABLE_NAMES) + [
            f"a read at schema_version={version} shows (table, row count, hash) = {actual}, expected {expected}"
            for read_site, version, digests in sorted(self.reads)
            for actual, expected in zip(digests, self.digests_by_version[version])
            if read_site == site and actual != expected
        ]


class LateValues(HistoryFeature):
    """Statements that replace, ignore or move a late value, each on a table of its own.

    Every late value must be where plain SQLite has it, or be listed by headquarters.
    """

    COLUMNS = "position INTEGER NOT NULL, code TEXT NOT NULL, phone TEXT, mobile TEXT"
    STATEMENTS_BY_TABLE = {
        "fixed": "UPDATE fixed SET phone = 'fixed' WHERE position % 2 = 1;\n",
        "filled": "UPDATE filled SET phone = mobile WHERE phone IS NULL; ALTER TABLE filled DROP COLUMN mobile;\n",
        "renumbered": "PRAGMA syncline_keys = 'REUSE ON renumbered'; UPDATE renumbered SET position = position - 1;\n",
        "rekeyed": format_rebuild("rekeyed", f"{COLUMNS}, PRIMARY KEY (code)"),
    }

    def prepare_schema(self) -> None:
        self.row_count = self.history.size.row_counts[1]
        for name in self.STATEMENTS_BY_TABLE:
            self.oracle.executescript(
                f"""CREATE TABLE {name}({self.COLUMNS}, PRIMARY KEY (position)); {format_series(self.row_count)}
                INSERT INTO {name} SELECT i, 'C' || i, iif(i % 3, 'old', NULL), NULL FROM series"""
            )
        self.statements = self.schedule_operations(list(self.STATEMENTS_BY_TABLE.values()))
        self.late_writes = [
            (name, self.random.choice(["phone", "mobile"]), position, f"late {name} {position}.")
            for name in self.STATEMENTS_BY_TABLE
            for position in self.random.sample(range(1, self.row_count + 1), self.row_count // 3)
        ]

    def format_late_writes(self) -> str:
        template = "UPDATE {0} SET {1} = '{3}' WHERE position = {2};"
        return f"BEGIN; {''.join(template.format(*write) for write in self.late_writes)} COMMIT"

    def prepare_sites(self) -> None:
        self.oracle.executescript(self.format_late_writes())  # A late edit counts as made before the migration.

    def generate_statements(self, step: int) -> str:
        return "".join(self.statements[step])

    def finish_step(self, step: int) -> None:
        if step == self.step_count:
            # A later write of `mobile` must not replace these values.
            positions = [str(write[2]) for write in self.late_writes if write[:2] == ("filled", "mobile")][::2]
            sql = f"UPDATE filled SET phone = 'migrated' WHERE position IN ({', '.join(positions)})"
            self.fleet.execute_sql("online", sql)
            self.oracle.execute(sql)
            self.fleet.execute_sql("offline", self.format_late_writes())

    @staticmethod
    def locate_values(rows: list[tuple[object, ...]]) -> dict[object, tuple[object, int]]:
        return {value: (row[1], index) for row in rows for index, value in enumerate(row)}

    def compare_site(self, site: str) -> list[str]:
        differences = self.compare_tables(site, "fixed", "filled")
        if site != "hq":
            queries = [f"SELECT * FROM {name} ORDER BY code" for name in self.STATEMENTS_BY_TABLE]
            return differences + [
                f"{query} differs from headquarters"
                for query in queries
                if self.fleet.query_rows(site, query) != self.fleet.query_rows("hq", query)
            ]
        quarantine = json.loads(self.fleet.run_command("quarantine", site, "--json", "--limit", 100_000).stdout)
        listed_strings = set(json.dumps(quarantine["dropped_values"]).replace("\\", "").replace("'", '"').split('"'))
        for name in self.STATEMENTS_BY_TABLE:
            actual = self.locate_values(self.fleet.query_rows(site, f"SELECT * FROM {name}"))
            expected = self.locate_values(self.oracle.execute(f"SELECT * FROM {name}").fetchall())
            if values := [
                value
                for table_name, _, _, value in self.late_writes
                if table_name == name
                and value not in listed_strings
                and (value not in actual or actual[value] != expected.get(value))
            ]:
                differences.append(f"{name}: {len(values)} late values are neither applied nor listed: {values[:3]}")
        return differences


class TransformChain(HistoryFeature):
    """Thousands of conditional UPDATEs of one column, in many files, through which late edits must pass."""

    FILE_COUNT = 40
    STATEMENT_COUNT = 100  # Below the 128 transforms of a table in one file.

    def prepare_schema(self) -> None:
        self.oracle.executescript(
            f"""CREATE TABLE article(id INTEGER PRIMARY KEY, cents INTEGER);
            {format_series(200)} INSERT INTO article SELECT i, i FROM series"""
        )

    def generate_updates(self, statement_count: int, max_id: int) -> str:
        return "".join(
            f"UPDATE article SET cents = {self.random.randrange(10**6)} WHERE id = {self.random.randint(1, max_id)};\n"
            for _ in range(statement_count)
        )

    def prepare_sites(self) -> None:
        sql = self.generate_updates(10, 200)
        self.fleet.execute_sql("offline", sql)
        self.oracle.executescript(sql)

    def generate_files(self, step: int) -> list[str]:
        return [self.generate_updates(self.STATEMENT_COUNT, 100) for _ in range(self.FILE_COUNT // self.step_count)]

    def compare_site(self, site: str) -> list[str]:
        return self.compare_tables(site, "article")


class StoredColumn(HistoryFeature):
    """Consecutive files drop a table's last, STORED column and then append other columns."""

    def prepare_schema(self) -> None:
        size = self.history.size
        self.oracle.executescript(
            f"""CREATE TABLE sale(id INTEGER PRIMARY KEY, padding TEXT, cents INT, total INT AS (cents * 3) STORED);
            {format_series(size.row_counts[0])}
            INSERT INTO sale SELECT i, printf('%{size.padding_length}d', i), i FROM series"""
        )
        self.step = self.random.randint(1, self.step_count)

    def generate_files(self, step: int) -> list[str]:
        clauses = ["DROP total", "ADD total INT AS (cents * 3) VIRTUAL"] * (step == self.step)
        clauses += [f"ADD discount{step} INT DEFAULT {self.random.randrange(9)}"] * (
            step > self.step or step == self.step_count
        )
        return [f"ALTER TABLE sale {clause};\n" for clause in clauses]

    def compare_site(self, site: str) -> list[str]:
        return self.compare_tables(site, "sale")


class FullTextIndex(HistoryFeature):
    """Local triggers maintain a full-text index of two columns that migrations copy, move, swap and clear."""

    INDEX_SQL = """
        CREATE VIRTUAL TABLE local_search USING fts5(title, notes, content='report', content_rowid='id');
        CREATE TRIGGER local_search_insert AFTER INSERT ON report BEGIN {insert} END;
        CREATE TRIGGER local_search_delete AFTER DELETE ON report BEGIN {delete} END;
        CREATE TRIGGER local_search_update AFTER UPDATE ON report BEGIN {delete} {insert} END;
        INSERT INTO local_search(local_search) VALUES ('rebuild');""".format(
        insert="INSERT INTO local_search(rowid, title, notes) VALUES (new.id, new.title, new.notes);",
        delete="INSERT INTO local_search(local_search, rowid, title, notes) VALUES ('delete', old.id, old.title, old.notes);",
    )
    INDEXED_SITES = ("online", "offline")

    def prepare_schema(self) -> None:
        self.history.fixed_tables.append(Table("report", "integer", [Column("title", "TEXT"), Column("notes", "TEXT")]))
        size = self.history.size
        self.oracle.executescript(
            f"""CREATE TABLE report(id INTEGER PRIMARY KEY, padding TEXT, title TEXT, notes TEXT, draft1 TEXT, draft2 TEXT);
            {format_series(size.row_counts[0])} INSERT INTO report
            SELECT i, printf('%{size.padding_length}d', i), 'title ' || i, 'notes ' || i, 'draft ' || i, i FROM series"""
        )
        self.templates = self.schedule_operations(
            [
                "UPDATE report SET {target} = {source};",
                "UPDATE report SET {target} = {source}, {source} = {target};",
                "UPDATE report SET {target} = NULL;",
                "UPDATE report SET {target} = upper({source}) WHERE id % 3 = 0;",
                "UPDATE report SET {target} = draft1; ALTER TABLE report DROP draft1;",
                """ALTER TABLE report ADD details TEXT; UPDATE report SET details = {source};
                UPDATE report SET {source} = substr({source}, 1, 6); ALTER TABLE report DROP draft2;""",
            ]
        )

    def prepare_sites(self) -> None:
        for site in self.INDEXED_SITES:
            self.fleet.execute_sql(site, self.INDEX_SQL)

    def generate_statements(self, step: int) -> str:
        source, target = self.random.sample(["title", "notes"], 2)
        return "".join(f"{template.format(source=source, target=target)}\n" for template in self.templates[step])

    def compare_site(self, site: str) -> list[str]:
        if site in self.INDEXED_SITES:
            try:
                self.fleet.execute_sql(
                    site, "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)"
                )
            except sqlite3.DatabaseError as error:
                return [f"local_search differs from report: {error}"]
        return []


class ClientConstraints(HistoryFeature):
    """A plain client meets UNIQUE beside a RAISE(FAIL) trigger, and deletes TEXT keys that a number references."""

    TRIGGER_SQL = """CREATE TRIGGER local_check_quantity AFTER UPDATE ON tool WHEN new.quantity > 90
        BEGIN SELECT RAISE(FAIL, 'quantity exceeds 90'); END"""

    def prepare_schema(self) -> None:
        self.oracle.executescript(
            f"""CREATE TABLE tool(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, quantity INTEGER);
            CREATE TABLE shelf(number TEXT PRIMARY KEY, name TEXT);
            CREATE TABLE bin(id INTEGER PRIMARY KEY,
                             shelf_number {self.random.choice(['INTEGER', 'NUMERIC'])} REFERENCES shelf(number));
            CREATE INDEX bin_shelf ON bin(shelf_number)"""
        )

    def prepare_sites(self) -> None:
        self.fleet.execute_sql("online", self.TRIGGER_SQL)
        self.oracle.execute(self.TRIGGER_SQL)

    def finish_step(self, step: int) -> None:
        templates = [
            "INSERT INTO tool VALUES ({0}, 'S{1}', {2})",
            "UPDATE tool SET quantity = {2} WHERE id = {0}",
            "DELETE FROM tool WHERE id = {0}",
            "INSERT INTO shelf VALUES ('{0}', 'shelf {2}')",
            "DELETE FROM shelf WHERE number = '{0}'",
            "INSERT INTO bin VALUES ({0}, '{1}')",
            "DELETE FROM bin WHERE id = {0}",
        ]
        with self.fleet.open_database("online") as client:
            client.executescript("PRAGMA foreign_keys = ON; PRAGMA synchronous = NORMAL")
            for template in self.random.choices(templates, k=200):
                sql = template.format(self.random.randrange(20), self.random.randrange(20), self.random.randrange(100))
                for connection in (client, self.oracle):
                    with contextlib.suppress(sqlite3.IntegrityError):
                        connection.execute(sql)

    def compare_site(self, site: str) -> list[str]:
        return self.compare_tables(site, "tool", "shelf", "bin")
