"""Seeded cases of threshold_cases.py whose data exceeds the default heap. The seed chooses the shape, not the volume."""

import contextlib
import random
import sqlite3

from fleet import Fleet, SetupError, wait_until
from support.page_writer import format_series

TOTAL_BYTE_COUNT = 640_000_000  # The default heap has 512 MiB.
ENTRY_OVERHEAD_BYTE_COUNT = 50  # A low estimate of the Java objects around one key.


def generate_indexed_delete(generator: random.Random) -> tuple[str, str, str]:
    """One DELETE removes many index entries for each row."""
    index_count, key_length = generator.randint(6, 9), generator.randint(80, 140)
    row_count = TOTAL_BYTE_COUNT // (index_count * (key_length + ENTRY_OVERHEAD_BYTE_COUNT))
    schema_sql = f"""CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT, {', '.join(f'c{i} INT' for i in range(index_count))});
        {format_series(row_count)} INSERT INTO part SELECT i, printf('%0{key_length}d', i) {', i' * index_count} FROM series;
        {''.join(f'CREATE INDEX part_c{i} ON part(code, c{i});' for i in range(index_count))}"""
    return schema_sql, f"DELETE FROM part WHERE id > {generator.randint(1, row_count // 20)}", ""


def generate_grown_table(generator: random.Random) -> tuple[str, str, str]:
    """A table grows by ascending keys. Overwritten blobs make the log larger than a snapshot."""
    key_length = generator.randint(100, 160)
    inserts = "".join(
        f"{format_series(10_000)} INSERT INTO part SELECT printf('%0{key_length}d', {offset} + i), i FROM series;"
        for offset in range(0, TOTAL_BYTE_COUNT // (key_length + 2 * ENTRY_OVERHEAD_BYTE_COUNT), 10_000)
    )
    schema_sql = "CREATE TABLE part(id TEXT PRIMARY KEY, content) WITHOUT ROWID"  # A load samples one table.
    return schema_sql, "REPLACE INTO part VALUES ('', randomblob(10000000));" * 55 + f"DELETE FROM part; {inserts}", ""


def generate_attachment_table(generator: random.Random, name: str, row_count: int, large_row_count: int) -> str:
    modulus = row_count // large_row_count
    length_sql = f"iif(i % {modulus} = {generator.randint(1, 9)}, {generator.randint(25, 30) * 10**6}, 1900)"
    return f"""CREATE TABLE {name}(id INTEGER PRIMARY KEY, cents INT, notes TEXT, content BLOB);
        {format_series(row_count)} INSERT INTO {name} SELECT i, i, 'note', zeroblob({length_sql}) FROM series;"""


def generate_large_row_update(generator: random.Random) -> tuple[str, str, str]:
    """A merge of over 4,000 edits changes a small column of large rows, in one table for each planning thread."""
    names = [f"part{index}" for index in range(8)]
    schema_sql = "".join(
        generate_attachment_table(generator, name, generator.randint(300, 400) * 2, 2) for name in names
    )
    assignment = generator.choice(["cents = cents + 1", "notes = 'archived'", "notes = NULL"])
    return schema_sql, "".join(f"UPDATE {name} SET {assignment};" for name in names), ""


def generate_large_row_migration(generator: random.Random) -> tuple[str, str, str]:
    """An online migration rewrites large rows."""
    large_row_count = generator.randint(12, 14)
    schema_sql = generate_attachment_table(generator, "part", 2_000 * large_row_count, large_row_count)
    return schema_sql, "", f"ALTER TABLE part DROP COLUMN {generator.choice(['cents', 'notes'])};"


# Each function returns (schema and rows, edit, migration).
HEAP_CASES = {
    "heap_indexed_delete": generate_indexed_delete,
    "heap_grown_table": generate_grown_table,
    "heap_large_row_update": generate_large_row_update,
    "heap_large_row_migration": generate_large_row_migration,
}


def compute_digests(connection: sqlite3.Connection, table_names: list[str]) -> list[int]:
    return [sum(map(hash, connection.execute(f"SELECT * FROM {name}"))) for name in table_names]


def run_heap_case(fleet: Fleet, schema_sql: str, edit_sql: str, migration_sql: str) -> str:
    with contextlib.closing(sqlite3.connect(fleet.root / "oracle.db")) as oracle:
        oracle.executescript(f"PRAGMA synchronous = OFF; {schema_sql}")
        fleet.start_headquarters(base_database=fleet.root / "oracle.db")
        oracle.executescript(f"{edit_sql}; {migration_sql}")
        table_names = [name for (name,) in oracle.execute("SELECT name FROM sqlite_schema WHERE type = 'table'")]
        expected_digests = compute_digests(oracle, table_names)
    (fleet.root / "oracle.db").unlink()

    def has_expected_rows(site: str) -> bool:
        if (exit_code := fleet.servers["hq"].poll()) is not None:
            raise SetupError(f"serve ended with {exit_code=}: {(fleet.root / 'hq.log').read_text()[-200:]!r}")
        with fleet.open_database(site) as connection:
            return compute_digests(connection, table_names) == expected_digests

    fleet.add_devices("a", "b")
    fleet.execute_sql("a", edit_sql)
    if migration_sql:
        fleet.publish_migration(migration_sql)
    fleet.sync_device("a")
    wait_until(lambda: has_expected_rows("hq"), "hq has the oracle's rows", 300)
    for site in ("b", "a", "b"):
        fleet.sync_device(site)
    differing_sites = [site for site in ("a", "b", "hq") if not has_expected_rows(site)]
    return f"FAILED: {differing_sites=}" if differing_sites else "equal"
