"""Migrations whose data statements read other rows, edits of their inputs, and plain SQLite's result for both.

Each author edits only the charges that it inserted, so no two edits conflict and the expected result is exact.
"""

import contextlib
import random
import sqlite3
from collections.abc import Callable

ACCOUNT_COUNT = 6
BASE_STATES = ["new", "open", "done"]
CORRECTION_SCHEMA_SQL = f"""
    CREATE TABLE account(id INTEGER PRIMARY KEY, total_1 INTEGER);
    CREATE TABLE charge(id TEXT PRIMARY KEY, account_id INTEGER REFERENCES account, amount INTEGER, state TEXT);
    INSERT INTO account VALUES {', '.join(f'({number}, 0)' for number in range(ACCOUNT_COUNT))};
    INSERT INTO charge VALUES {', '.join(f"('{state}', 0, 1, '{state}')" for state in BASE_STATES)};"""
# Unlike a mirror table, a running sum also detects a repeated firing and a wrong OLD value.
RUNNING_SUM_SQL = """
    CREATE TABLE local_sum AS SELECT count(*) AS row_count, sum(amount) AS amount FROM charge;
    CREATE TRIGGER local_sum_insert AFTER INSERT ON charge BEGIN
      UPDATE local_sum SET row_count = row_count + 1, amount = amount + new.amount; END;
    CREATE TRIGGER local_sum_update AFTER UPDATE ON charge BEGIN
      UPDATE local_sum SET amount = amount + new.amount - old.amount; END;
    CREATE TRIGGER local_sum_delete AFTER DELETE ON charge BEGIN
      UPDATE local_sum SET row_count = row_count - 1, amount = amount - old.amount; END;"""
LOOKUP_VERSION = 3
RECEIPT_VERSION = 5


def generate_corrected_migration(version: int) -> list[str]:
    """Return the statements of `version`. Totals read earlier totals, so one correction causes further ones."""
    if version == LOOKUP_VERSION:
        return [
            "CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE)",
            "INSERT INTO state(code) SELECT DISTINCT state FROM charge",
            "ALTER TABLE charge ADD state_id INTEGER REFERENCES state",
            "UPDATE charge SET state_id = (SELECT id FROM state WHERE code = charge.state)",
            "ALTER TABLE charge DROP state",
        ]
    if version == RECEIPT_VERSION:
        return [
            "CREATE TABLE receipt(id INTEGER PRIMARY KEY, charge_id TEXT, amount INTEGER)",
            "INSERT INTO receipt(charge_id, amount) SELECT id, amount FROM charge",
        ]
    if version % 2:
        return [
            f"ALTER TABLE charge ADD total_{version} INTEGER",
            f"UPDATE charge SET total_{version} = (SELECT total_{version - 1} FROM account WHERE id = account_id)",
        ]
    return [
        f"ALTER TABLE account ADD total_{version} INTEGER",
        f"UPDATE account SET total_{version} = total_{max(1, version - 2)} "
        "+ (SELECT coalesce(sum(amount), 0) FROM charge WHERE account_id = account.id)",
    ]


def execute_charge_statement(
    connection: sqlite3.Connection, generator: random.Random, author: str, sequence: int, version: int
) -> str:
    """Insert, update or delete one charge of `author`, and return the statement. An UPDATE always changes the value."""
    has_lookup = version >= LOOKUP_VERSION
    state_column = "state_id" if has_lookup else "state"
    rows = connection.execute(
        f"SELECT id, {build_state_expression(version)} FROM charge WHERE id GLOB '{author}:*' ORDER BY id"
    ).fetchall()
    key, old_state = rows[int(len(rows) * generator.random() ** 2)] if rows else (None, None)
    states = BASE_STATES + [f"{author}-{sequence % 3}"] * (not has_lookup)
    state = repr(generator.choice([state for state in states if state != old_state]))
    if has_lookup:
        state = f"(SELECT id FROM state WHERE code = {state})"
    amount, account_id = generator.getrandbits(32), generator.randrange(ACCOUNT_COUNT)
    kind = generator.choices(["insert", "update", "delete"], [2, 7, 1])[0] if rows else "insert"
    if kind == "insert":
        sql = (
            f"INSERT INTO charge(id, account_id, amount, {state_column}) "
            f"VALUES ('{author}:{sequence}', {account_id}, {amount}, {state})"
        )
    elif kind == "update":
        assignments = [f"amount = {amount}", f"account_id = {account_id}", f"{state_column} = {state}"]
        assignments += [f"{column} = {amount}" for column in list_charge_totals(version)]
        sql = f"UPDATE charge SET {generator.choice(assignments)} WHERE id = '{key}'"
    else:
        sql = f"DELETE FROM charge WHERE id = '{key}'"
    connection.execute(sql)
    return sql


def build_state_expression(version: int) -> str:
    return "(SELECT code FROM state WHERE id = state_id)" if version >= LOOKUP_VERSION else "state"


def list_charge_totals(version: int) -> list[str]:
    return [f"total_{number}" for number in range(RECEIPT_VERSION + 2, version + 1, 2)]


def read_corrected_rows(query_rows: Callable, version: int) -> list[list]:
    """Return the rows that the migrations read or compute, without the keys that they assign."""
    charge_columns = ["id", "account_id", "amount", build_state_expression(version), *list_charge_totals(version)]
    queries = ["SELECT 'account', * FROM account", f"SELECT 'charge', {', '.join(charge_columns)} FROM charge"]
    queries += ["SELECT 'receipt', charge_id, amount FROM receipt"] * (version >= RECEIPT_VERSION)
    return [list(row) for sql in queries for row in query_rows(sql)]


def compute_corrected_rows(transactions: list[dict], final_version: int) -> list[list]:
    """Return plain SQLite's rows if each version's `transactions` precede the next migration."""
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(CORRECTION_SCHEMA_SQL)
        for version in range(1, final_version + 1):
            if version > 1:
                connection.executescript(";".join(generate_corrected_migration(version)))
            for transaction in sorted(transactions, key=lambda value: value["edit_time"]):
                if transaction["version"] == version:
                    connection.execute(transaction["charge_sql"])
        return read_corrected_rows(connection.execute, final_version)


def check_running_sum(connection: sqlite3.Connection) -> list[list[str]]:
    rows = connection.execute("SELECT * FROM local_sum UNION ALL SELECT count(*), sum(amount) FROM charge").fetchall()
    return [["LOCAL_TRIGGER", f"local_sum={rows[:-1]}, expected {rows[-1]}"]] * (rows[:-1] != rows[-1:])
