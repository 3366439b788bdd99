#!/usr/bin/env python3
"""Fixed cases beyond the limits of migrate and of a seal. Every site must equal plain SQLite, or headquarters must list the late edit.

Run it from a checkout's root, with case names as arguments or without any. Exits 1 if a case fails.
The heap_ cases depend on --seed, and each needs about 3 GB of disk.
"""

import argparse
import contextlib
import json
import random
import sqlite3
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from fleet import Fleet, SetupError
from heap_cases import HEAP_CASES, run_heap_case


def format_schema(row_count: int) -> str:
    return f"""CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT, cents INT, notes TEXT);
        WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {row_count})
        INSERT INTO part SELECT i, 'c' || i, i, 'note' FROM series;"""


def format_case(branch_count: int) -> str:
    return "CASE code " + " ".join(f"WHEN 'c{index}' THEN {index * 7}" for index in range(branch_count)) + " ELSE 0 END"


RECODING_SQL = "".join(f"UPDATE part SET category = {index * 7} WHERE code = 'c{index}';" for index in range(200))
LATE_SQL = "UPDATE part SET code = 'c190' WHERE id = 3"
UPSERT_VALUES = ", ".join(f"({index}, 'n{index}', 5)" for index in range(200, 15_000))
WIDE_NAMES = [f"c{index}" for index in range(250)]
# Name: (schema and rows, late edit, migration).
CASES = {
    "transform_count": (format_schema(300), LATE_SQL, f"ALTER TABLE part ADD category INT; {RECODING_SQL}"),
    "transform_count_and_drop": (
        format_schema(300),
        LATE_SQL,
        f"ALTER TABLE part ADD category INT; {RECODING_SQL} ALTER TABLE part DROP code;",
    ),
    "transform_count_and_swap": (
        format_schema(300),
        "UPDATE part SET notes = 'late' WHERE id = 150",
        f"ALTER TABLE part ADD category INT; {RECODING_SQL} UPDATE part SET cents = category, category = cents + 1;",
    ),
    "transform_length_rebuild": (
        format_schema(300),
        "UPDATE part SET notes = 'late' WHERE id = 150",
        f"""CREATE TABLE rebuilt(id INTEGER PRIMARY KEY, category INT NOT NULL, euros REAL NOT NULL, notes TEXT) STRICT;
                                 INSERT INTO rebuilt SELECT id, {format_case(4_000)}, cents / 4.0, notes FROM part;
                                 DROP TABLE part; ALTER TABLE rebuilt RENAME TO part;""",
    ),
    "transform_length_key_format": (
        format_schema(300),
        "UPDATE part SET notes = 'late' WHERE id = 150",
        f"""CREATE TABLE rebuilt(category INT, id TEXT PRIMARY KEY, notes TEXT);
                                    INSERT INTO rebuilt SELECT {format_case(4_000)}, 'J' || id, notes FROM part;
                                    DROP TABLE part; ALTER TABLE rebuilt RENAME TO part;""",
    ),
    "token_count_rebuild": (
        format_schema(300),
        "UPDATE part SET notes = 'late' WHERE id = 150",
        f"""CREATE TABLE rebuilt(id INTEGER PRIMARY KEY, category INT, notes TEXT);
                            INSERT INTO rebuilt SELECT id, {format_case(26_000)}, notes FROM part;
                            DROP TABLE part; ALTER TABLE rebuilt RENAME TO part;""",
    ),
    "token_count_upsert": (
        format_schema(300),
        "",
        f"""INSERT INTO part(id, code, cents) VALUES {UPSERT_VALUES}
                           ON CONFLICT(id) DO UPDATE SET code = excluded.code, cents = 9;""",
    ),
    "token_count_delete": (
        format_schema(60_000),
        "",
        f"DELETE FROM part WHERE id IN ({', '.join(map(str, range(5, 55_000)))});",
    ),
    "wide_table": (
        f"CREATE TABLE part(id INTEGER PRIMARY KEY, {', '.join(f'{name} INT DEFAULT 1' for name in WIDE_NAMES)}); INSERT INTO part(id) VALUES (1), (2);",
        "UPDATE part SET c5 = 9",
        f"UPDATE part SET {', '.join(f'{name} = {name} * 100' for name in WIDE_NAMES)};",
    ),
    "nested_writes": (
        format_schema(130_000)
        + "CREATE TRIGGER touch AFTER UPDATE OF cents ON part BEGIN UPDATE part SET notes = 'at ' || new.cents WHERE id = new.id; END;",
        """UPDATE part SET cents = cents + 1; INSERT OR IGNORE INTO part SELECT id + 20000, 'ignored', 0, '' FROM part;
                      INSERT INTO part SELECT * FROM part WHERE id % 2 ON CONFLICT(id) DO UPDATE SET cents = cents + 5""",
        "UPDATE part SET code = code || cents;",
    ),
    "large_transaction": (
        format_schema(400_000),
        """BEGIN; UPDATE part SET notes = printf('%60d', id); DELETE FROM part WHERE id % 3 = 0;
                          INSERT OR REPLACE INTO part SELECT id + 1, code, 7, notes FROM part WHERE id % 2 = 0; UPDATE part SET cents = cents + 1;
                          UPDATE part SET id = -id WHERE id % 5 = 0; COMMIT""",
        "UPDATE part SET code = code || cents;",
    ),
}


def run_case(fleet: Fleet, schema_sql: str, late_sql: str, migration_sql: str) -> str:
    query = "SELECT * FROM part ORDER BY id"
    with contextlib.closing(sqlite3.connect(":memory:")) as oracle:
        expected_rows = oracle.executescript(f"{schema_sql}; {late_sql}; {migration_sql}").execute(query).fetchall()
    fleet.start_headquarters(schema_sql)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", late_sql)
    fleet.publish_migration(migration_sql)
    fleet.sync_all()
    first_rows, *other_rows = (fleet.query_rows(site, query) for site in ("hq", "a", "b"))
    if any(rows != first_rows for rows in other_rows):
        return "FAILED: the sites differ"
    if first_rows == expected_rows:
        return "equal"
    listing = json.dumps(json.loads(fleet.run_command("quarantine", "hq", "--json").stdout)["dropped_values"])
    difference = sorted(set(first_rows) ^ set(expected_rows), key=repr)
    is_listed = '"reason"' in listing and len(difference) <= 2
    return f"{'listed' if is_listed else 'FAILED'}: {len(difference)} differing rows, first {difference[:2]!r:.200}; {listing:.300}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case_names", nargs="*", default=[*CASES, *HEAP_CASES])
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    outcomes = []
    for name in options.case_names:
        with tempfile.TemporaryDirectory(prefix="threshold-") as directory:
            fleet = Fleet(Path(directory))
            try:
                if name in HEAP_CASES:
                    outcomes.append(run_heap_case(fleet, *HEAP_CASES[name](random.Random(options.seed))))
                else:
                    outcomes.append(run_case(fleet, *CASES[name]))
            except SetupError as error:
                outcomes.append(f"FAILED: {error}")
            finally:
                for site in list(fleet.servers):
                    fleet.kill_server(site)
        print(f"{name}: {outcomes[-1]}", flush=True)
    sys.exit(any(outcome.startswith("FAILED") for outcome in outcomes))


if __name__ == "__main__":
    main()
