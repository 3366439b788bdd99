"""Tables with values of every storage class and with constraints: their schema, statements, reads and violations."""

import collections
import json
import random
import sqlite3

# Table name: (key columns, other columns).
TYPED_TABLES = {
    "reading": (["id"], ["v_any", "v_integer", "v_real", "v_numeric", "v_text", "v_blob"]),
    "measure": (["name", "number"], ["v_any", "v_integer", "v_real"]),
    "parent": (["id"], ["serial", "low", "high", "note"]),
    "child": (["id"], ["parent_id", "line", "note"]),
    "link": (["parent_id", "label"], []),
}
READING_COLUMNS = [
    "v_any",
    "v_integer INTEGER DEFAULT 7",
    "v_real REAL DEFAULT 1",
    "v_numeric NUMERIC",
    "v_text TEXT COLLATE NOCASE",
    "v_blob BLOB",
]
READING_INDEX_SQL = """
    CREATE INDEX reading_any ON reading(v_any);
    CREATE INDEX reading_real ON reading(v_real DESC, v_text) WHERE v_integer IS NOT NULL;
    CREATE INDEX reading_type ON reading(typeof(v_numeric), v_numeric);"""
TYPED_SCHEMA_SQL = f"""
    CREATE TABLE reading(id PRIMARY KEY, {', '.join(READING_COLUMNS)});
    {READING_INDEX_SQL}
    CREATE TABLE measure(v_any ANY, name TEXT COLLATE RTRIM, v_integer INT, number REAL, v_real REAL,
      value_type TEXT AS (typeof(v_any)) STORED, PRIMARY KEY(name, number DESC)) STRICT, WITHOUT ROWID;
    CREATE INDEX measure_any ON measure(value_type, v_any);
    CREATE TABLE parent(id INTEGER PRIMARY KEY, serial TEXT COLLATE NOCASE UNIQUE, low INTEGER NOT NULL,
      high INTEGER NOT NULL, note TEXT, CHECK (low <= high));
    CREATE TABLE child(id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES parent ON DELETE SET NULL ON UPDATE CASCADE,
      line INTEGER, note TEXT, UNIQUE(parent_id, line));
    CREATE TABLE link(parent_id INTEGER REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE,
      label TEXT COLLATE NOCASE, PRIMARY KEY(parent_id, label));
    CREATE TRIGGER child_insert AFTER INSERT ON child BEGIN
      UPDATE parent SET note = new.note WHERE id = new.parent_id; END;"""
INVERTED_COLUMNS = [("reading", "v_any"), ("measure", "v_any"), ("measure", "v_integer")]
INTEGERS = [0, 1, -1, 7, 127, 128, 2**31, 2**47, 2**53, 2**53 + 1, 2**63 - 1, -(2**63)]
REALS = [0.0, -0.0, 1.0, 7.0, 0.1, 5e-324, 2.0**47, 2.0**53, 2.0**63, 1e308, float("inf"), float("-inf")]
TEXTS = ["", "a", "A", "a ", "1", "1.0", "a\0b", "\u00e9", "\U0001f527", "\ufeffa", "'\"\r\n"]
BLOBS = [b"", b"\0", b"1", b"a", b"\xff\xfe"]
READING_KEYS = [
    0,
    -0.0,
    1,
    1.0,
    "1",
    b"1",
    1.5,
    "",
    b"",
    "a",
    "a\0b",
    2**53,
    2.0**53,
    2**53 + 1,
    2**63 - 1,
    2.0**63,
]


def encode_value(value: object) -> str:
    """Return text that distinguishes storage classes and bytes, and that JdbcBridge.java can parse."""
    if value is None:
        return "n:"
    if isinstance(value, float):
        return "r:" + value.hex().replace("inf", "Infinity")
    if isinstance(value, bytes):
        return "b:" + value.hex()
    return f"i:{value}" if isinstance(value, int) else "t:" + value


def decode_value(text: str) -> object:
    return dict(n=lambda _: None, i=int, r=float.fromhex, t=str, b=bytes.fromhex)[text[0]](text[2:])


def build_row_id(table: str, key: list) -> str:
    """Return one id for all keys that SQLite compares as equal."""
    parts = [int(part) if isinstance(part, float) and part.is_integer() else part for part in key]
    if table == "measure":
        parts[0] = parts[0].rstrip(" ")
    elif table == "link":
        parts[1] = parts[1].lower()
    return f"{table}/{','.join(map(repr, parts))}"


def parse_row_key(table: str, row_key: object) -> str:
    """Return the row id for the column `row_key` of Syncline's views."""
    return build_row_id(table, json.loads(row_key) if len(TYPED_TABLES[table][0]) > 1 else [row_key])


def is_typed_row(row_id: str) -> bool:
    return row_id.split("/")[0] in TYPED_TABLES


def invert_cell(row_id: str, column: str, text: str) -> str:
    """Return the encoded value `text` after the transform of generate_typed_transforms, which is its own inverse."""
    if (row_id.split("/")[0], column) not in INVERTED_COLUMNS or text[0] not in "ir":
        return text
    value = decode_value(text)
    return encode_value(~value if text[0] == "i" else -value)


def generate_typed_transforms() -> list[str]:
    """Return statements that complement each integer and negate each real in INVERTED_COLUMNS."""
    return [
        f"UPDATE {table} SET {column} = CASE typeof({column}) WHEN 'integer' THEN ~{column} "
        f"WHEN 'real' THEN {column} * -1.0 ELSE {column} END"
        for table, column in INVERTED_COLUMNS
    ]


def read_typed_rows(connection: sqlite3.Connection, is_inverted: bool) -> dict[str, dict[str, str]]:
    rows = {}
    for table, (key_columns, columns) in TYPED_TABLES.items():
        for values in connection.execute(f"SELECT {', '.join(key_columns + columns)} FROM {table}"):
            row_id = build_row_id(table, values[: len(key_columns)])
            row_id += " duplicate" * (row_id in rows)  # No edit has that id, so the checker reports the row.
            rows[row_id] = dict(zip(key_columns + columns, map(encode_value, values)))
            if is_inverted:
                rows[row_id] = {column: invert_cell(row_id, column, text) for column, text in rows[row_id].items()}
    return rows


def compute_violations(rows: dict[str, dict[str, str]]) -> set[tuple[str, str]]:
    violations, unique_groups = set(), collections.defaultdict(list)
    for row_id, encoded_row in rows.items():
        table, row = row_id.split("/")[0], {name: decode_value(value) for name, value in encoded_row.items()}
        if table == "parent":
            if row["low"] > row["high"]:
                violations.add(("check", row_id))
            if row["serial"] is not None:
                unique_groups[row["serial"].lower()].append(row_id)
        elif row.get("parent_id") is not None:
            if f"parent/{row['parent_id']}" not in rows:
                violations.add(("foreign_key", row_id))
            if row.get("line") is not None:
                unique_groups[row["parent_id"], row["line"]].append(row_id)
    return violations | {("unique", row_id) for group in unique_groups.values() if len(group) > 1 for row_id in group}


def check_violation_query(connection: sqlite3.Connection, rows: dict[str, dict[str, str]]) -> list[list[str]]:
    sql = connection.execute("SELECT sql FROM syncline_violation_query").fetchone()[0]
    listed = {
        (kind, parse_row_key(table, key) if table in TYPED_TABLES else table)
        for kind, table, key, _ in connection.execute(sql)
    }
    expected = compute_violations(rows)
    return [["VIOLATION_LIST", f"unlisted: {expected - listed}, spurious: {listed - expected}"]] * (listed != expected)


def generate_value(generator: random.Random, table: str, column: str, token: str) -> object:
    integer = generator.choice([generator.choice(INTEGERS), generator.getrandbits(generator.randint(30, 63))])
    real = generator.choice([generator.choice(REALS), generator.uniform(-1, 1) * 10.0 ** generator.randint(-20, 20)])
    text = generator.choice([generator.choice(TEXTS), token, token + "\u20ac" * 1500 * (generator.random() < 0.05)])
    blob = generator.choice([generator.choice(BLOBS), generator.randbytes(generator.choice([8] * 30 + [4200]))])
    if column == "id":
        return generator.choice(READING_KEYS) if table == "reading" else generator.randrange(16)
    if table == "measure" and column != "v_any":
        choices = dict(
            name=["a", "a ", "A", "", " "],
            number=[0, 1, 1.0, -2.5, 2.0**53],
            v_integer=[integer, None],
            v_real=[real, integer],
        )
        return generator.choice(choices[column])
    if column.startswith("v_"):
        return generator.choice([None, integer, integer, real, real, text, text, blob])
    return dict(
        serial=generator.choice([None] + [generator.choice("sS") + str(generator.randrange(16))] * 5),
        low=generator.randrange(70),
        high=generator.randrange(30, 100),
        note=token,
        parent_id=generator.randrange(16),
        line=generator.randrange(2),
        label=generator.choice("aAbB"),
    )[column]


def generate_statement(generator: random.Random, rows: dict, token: str) -> tuple[str, list, str | None]:
    """Return a statement, its parameters, and the id of the row that it inserts even if that row exists."""
    table = generator.choice(list(TYPED_TABLES))
    key_columns, columns = TYPED_TABLES[table]
    cells = {column: generate_value(generator, table, column, token) for column in key_columns + columns}
    new_key = [cells[column] for column in key_columns]
    row_ids = [row_id for row_id in rows if row_id.startswith(table)]
    kind = (
        generator.choices(["insert", "upsert", "update", "rekey", "delete"], [4, 2, 8, 1, 1])[0]
        if row_ids
        else "insert"
    )
    if kind in ("upsert", "update") and not columns:
        kind = "insert"
    clause = generator.choice(["", "OR IGNORE", "OR REPLACE"])
    names = generator.sample(columns, min(len(columns), generator.randint(1, 2)))
    insert_sql = f"INTO {table}({', '.join(cells)}) VALUES ({', '.join('?' * len(cells))})"
    if kind == "insert":
        return f"INSERT {clause} {insert_sql}", list(cells.values()), build_row_id(table, new_key)
    if kind == "upsert":
        assignments = ", ".join(f"{name} = excluded.{name}" for name in names)
        return (
            f"INSERT {insert_sql} ON CONFLICT({', '.join(key_columns)}) DO UPDATE SET {assignments}",
            list(cells.values()),
            None,
        )
    row = rows[generator.choice(row_ids)]
    key = [decode_value(row[column]) for column in key_columns]
    condition = " AND ".join(f"{column} = ?" for column in key_columns)
    if kind == "delete":
        return f"DELETE FROM {table} WHERE {condition}", key, None
    inserted_row_id = None
    if kind == "rekey":
        names = key_columns
        if table == "parent":  # Cascades could delete and insert one link row, which a comparison of rows misses.
            clause = ""
        if build_row_id(table, new_key) != build_row_id(table, key):
            inserted_row_id = build_row_id(table, new_key)
    assignments = ", ".join(f"{name} = ?" for name in names)
    return (
        f"UPDATE {clause} {table} SET {assignments} WHERE {condition}",
        [cells[name] for name in names] + key,
        inserted_row_id,
    )


def execute_typed_statement(
    connection: sqlite3.Connection, generator: random.Random, rows: dict, token: str, is_inverted: bool
) -> tuple[dict, list[dict], list[list[str]]]:
    """Run one statement on `rows`. Return the new rows, the edits including cascades, and any anomalies."""
    sql, parameters, inserted_row_id = generate_statement(generator, rows, token)
    is_rolled_back = generator.random() < 0.1
    if is_rolled_back:
        connection.execute("SAVEPOINT attempt")
    try:
        row_count = connection.execute(sql, parameters).rowcount
    except sqlite3.IntegrityError:
        row_count = 0
    if is_rolled_back:
        connection.execute("ROLLBACK TO attempt")
        connection.execute("RELEASE attempt")
        row_count = 0
    new_rows, edits, anomalies = read_typed_rows(connection, is_inverted), [], []
    if row_count not in (0, 1) or (row_count == 0 and new_rows != rows):
        anomalies.append(["UPDATE_COUNT", f"{token}: row_count={row_count} for {sql} {parameters}"])
    if added := compute_violations(new_rows) - compute_violations(rows):
        old_counts, new_counts = (
            collections.Counter(kind for kind, _ in compute_violations(state)) for state in (rows, new_rows)
        )
        if new_counts - old_counts:  # A key change only moves a violation to another row id.
            anomalies.append(["CONSTRAINT", f"{token}: {sql} {parameters} added {added}"])
    for row_id in sorted(rows.keys() | new_rows.keys()):
        old_row, new_row = rows.get(row_id), new_rows.get(row_id)
        cells = {name: value for name, value in (new_row or {}).items() if not old_row or old_row[name] != value}
        if new_row is None:
            kind = "delete"
        elif cells.keys() & TYPED_TABLES[row_id.split("/")[0]][0] or (row_count and row_id == inserted_row_id):
            kind, cells = "insert", new_row
        elif cells:
            kind = "update"
        else:
            continue
        edits.append(
            dict(
                kind=kind,
                row=row_id,
                is_assigned=False,
                columns=list(cells),
                cells=cells,
                previous=old_row,
                value=f"{token}.{len(edits)}",
                sql=sql,
            )
        )
    return new_rows, edits, anomalies


def generate_typed_migration(generator: random.Random, version: int) -> list[str]:
    """Return statements that rewrite a typed table or its indexes, and change no value."""
    kind = generator.choice(["none", "rebuild", "add", "index"])
    if kind == "rebuild":
        definitions = generator.sample(READING_COLUMNS, len(READING_COLUMNS))
        names = ", ".join(definition.split()[0] for definition in definitions)
        return [
            f"CREATE TABLE rebuilt_reading(id PRIMARY KEY, {', '.join(definitions)})",
            f"INSERT INTO rebuilt_reading SELECT id, {names} FROM reading",
            "DROP TABLE reading",
            "ALTER TABLE rebuilt_reading RENAME TO reading",
            READING_INDEX_SQL.rstrip(";"),
        ]
    table = generator.choice(["measure", "parent", "child"])
    if kind == "add":
        return [f"ALTER TABLE {table} ADD unused_{version} REAL DEFAULT 2"]
    return [f"CREATE INDEX {table}_{version} ON {table}({generator.choice(TYPED_TABLES[table][1])})"] * (
        kind == "index"
    )
