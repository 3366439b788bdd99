"""A feature of differential.py whose migrations read other rows, so that late edits need corrections."""

from history_feature import HistoryFeature
from support.migrations import query_plain_sqlite, wait_for_corrections
from statement_features import format_series

FILES = [
    """CREATE TABLE phase(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
    INSERT INTO phase(code) SELECT DISTINCT phase FROM task; ALTER TABLE task ADD phase_id INTEGER REFERENCES phase;
    UPDATE task SET phase_id = (SELECT id FROM phase WHERE code = task.phase); ALTER TABLE task DROP phase;\n""",
    """CREATE TABLE premises(id INTEGER PRIMARY KEY, client_id INTEGER UNIQUE, address TEXT);
    INSERT INTO premises(client_id, address) SELECT id, address FROM client; ALTER TABLE client DROP address;\n""",
    "ALTER TABLE task ADD total INT; UPDATE task SET total = (SELECT sum(cents) FROM charge WHERE task_id = task.id);\n",
    "ALTER TABLE task ADD zone TEXT; UPDATE task SET zone = client.zone FROM client WHERE client.id = client_id;\n",
    "ALTER TABLE task ADD uuid TEXT; UPDATE task SET uuid = lower(hex(randomblob(16)));\n",
    "UPDATE task SET minutes = minutes * 60;\n",
]
QUERY = """SELECT task.id, code, address, total, task.zone, minutes, updated_at > 0, length(uuid),
  count(*) OVER (PARTITION BY uuid)
FROM task LEFT JOIN phase ON phase.id = phase_id LEFT JOIN premises USING (client_id)
UNION ALL SELECT count(*), 0, 0, 0, 0, 0, 0, 0, 0 FROM premises"""


class CorrectedStatements(HistoryFeature):
    """A lookup table, an extracted table, a total, a parent's column, UUIDs and a backfill, under `updated_at`.

    The offline laptop edits their inputs on version 1, before and after they are published.
    """

    def prepare_schema(self) -> None:
        self.row_count = self.history.size.row_counts[0]
        series = format_series(self.row_count)
        self.version_1_scripts = [
            f"""CREATE TABLE client(id INTEGER PRIMARY KEY, address TEXT, zone TEXT);
            CREATE TABLE task(
              id INTEGER PRIMARY KEY, client_id INT, phase TEXT, minutes INT, updated_at INT, padding BLOB);
            CREATE TABLE charge(id INTEGER PRIMARY KEY, task_id INT, cents INT);
            CREATE INDEX charge_task ON charge(task_id);
            CREATE TRIGGER task_updated_at AFTER UPDATE ON task BEGIN
              UPDATE task SET updated_at = unixepoch() WHERE id = new.id; END;
            {series} INSERT INTO client SELECT i, 'street ' || i, 'zone ' || i % 7 FROM series;
            INSERT INTO task SELECT id, id, 'phase ' || (id % 3), id, 0, zeroblob({self.history.size.padding_length})
              FROM client;
            INSERT INTO charge SELECT id, id / 2, id FROM client"""
        ]
        self.oracle.executescript(self.version_1_scripts[0])
        self.files_by_step = self.schedule_operations(FILES)

    def prepare_sites(self) -> None:
        self.save_late_edits()

    def generate_files(self, step: int) -> list[str]:
        return self.files_by_step[step]

    def reconnect_site(self, site: str) -> None:
        if site == "offline" and self.fleet.query_rows(site, "SELECT schema_version FROM syncline_status") == [(1,)]:
            self.save_late_edits()

    def save_late_edits(self) -> None:
        modulus = max(3, 8 * self.row_count // self.history.size.offline_edit_count)
        offset = len(self.version_1_scripts) * self.row_count
        statements = [
            f"UPDATE task SET phase = 'late ' || (id % 5), minutes = minutes + {offset}",
            f"UPDATE client SET address = 'road ' || (id + {offset}), zone = 'late {offset}'",
            "UPDATE charge SET cents = cents + 1",
            f"INSERT INTO client SELECT id + {offset}, address, zone FROM client",
            f"INSERT INTO task SELECT id + {offset}, client_id, phase, 1, 0, NULL FROM task",
            f"INSERT INTO charge SELECT id + {offset}, task_id, 7 FROM charge",
            f"DELETE FROM {self.random.choice(['client', 'task', 'charge'])}",
        ]
        sql = "".join(
            f"{statement} WHERE id <= {self.row_count} AND id % {modulus} = {self.random.randrange(modulus)};"
            for statement in statements
        )
        self.fleet.execute_sql("offline", sql)
        self.version_1_scripts.append(sql)

    def finish_history(self) -> None:
        wait_for_corrections(self.fleet, "offline")
        files = [sql for _, step_files in sorted(self.files_by_step.items()) for sql in step_files]
        self.expected_rows = set(query_plain_sqlite(self.version_1_scripts + files, QUERY))

    def compare_site(self, site: str) -> list[str]:
        rows = set(self.fleet.query_rows(site, QUERY)) ^ self.expected_rows
        return [f"task: {len(rows)} rows are only here or only in plain SQLite: {rows!r:.200}"] * bool(rows)
