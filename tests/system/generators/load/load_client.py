"""One application: commits transactions on a site's data.db, and records each of them and each read as a JSON line.

Usage: load_client.py RUN_DIRECTORY SITE AUTHOR [REQUEST_DESCRIPTOR REPLY_DESCRIPTOR]

With the descriptors of a JdbcBridge.java process it uses the JDBC driver. It ends when standard input closes. It writes
only while the file RUN_DIRECTORY/writing exists and RUN_DIRECTORY/SITE.idle does not. The statements of all clients run
under one file lock, with 2 ms between them, so the order of their wall times is known exactly. Commits run outside it.
"""

import fcntl
import json
import random
import re
import select
import sqlite3
import sys
import time
from pathlib import Path

from correction_load import check_running_sum, execute_charge_statement
from jdbc_connection import JdbcConnection
from schema_plan import GROUP_COUNT, GROUP_STRIDE, ITEM_COUNT, TAG_COUNT, check_residual_rows
from typed_load import check_violation_query, compute_violations, execute_typed_statement, is_typed_row, read_typed_rows

ROOT, SITE, AUTHOR = Path(sys.argv[1]), sys.argv[2], sys.argv[3]
PLAN = json.loads((ROOT / "plan.json").read_text())
GROUP_ROW_COUNT = PLAN["group_rows"]
history_file = open(ROOT / "history" / f"{SITE}.jsonl", "a", buffering=1)
generator = random.Random(f"{PLAN['seed']}{AUTHOR}{history_file.tell()}")
order_file = open(ROOT / "order.lock", "w")
previous_rows: dict[str, dict] = {}


def append_record(kind: str, **fields: object) -> None:
    history_file.write(json.dumps(dict(kind=kind, time=time.monotonic(), **fields), separators=(",", ":")) + "\n")


def is_inverted_version(version: int) -> bool:
    return PLAN["typed_transforms"] and version % 2 == 0


def read_skew() -> tuple[int, int]:
    """Return the site's clock error in seconds, and the time in nanoseconds at which it was set."""
    path = ROOT / f"{SITE}.clock"
    if not path.exists():
        return 0, 0
    return int.from_bytes(path.read_bytes(), sys.byteorder, signed=True), path.stat().st_mtime_ns


def build_row(identities: list[str], values: list[str | None]) -> dict[str, str | None]:
    row = {}
    for identity, value in zip(identities, values):
        if "|" in identity:
            parts = value.split("|") if value and "|" in value else [value, value]
            row.update(zip(identity.split("|"), [part or None for part in parts]))
        else:
            row[identity] = value
    return row


def read_state(connection: sqlite3.Connection, is_full: bool, start_time: float) -> tuple[int, int]:
    """Record the rows that changed since the last read. Return the schema version and AUTHOR's last sequence."""
    global previous_rows
    version, pin, pending_count, held_count, problem = connection.execute(
        "SELECT schema_version, pinned_version, pending_edit_count, quarantined_edit_count, migration_failure "
        "FROM syncline_status"
    ).fetchone()
    # The sources of migration_wait and uncorrected_edit_count in `status`, which earlier releases lack.
    migration_wait, uncorrected_count = connection.execute(
        f"SELECT min(iif(name LIKE 'correction_wait:o%' AND value > {version}, value, NULL)), "
        "max(iif(name = 'uncorrected_edit_count', value, 0)) FROM _syncline_meta"
    ).fetchone()
    ledger = {
        author: [count, maximum]
        for author, count, maximum in connection.execute(
            "SELECT author, count(*), max(sequence) FROM ledger GROUP BY 1"
        )
    }
    rows, anomalies = {}, [["MIGRATION_FAILURE", problem]] if problem else []
    for table_id, table in PLAN["versions"][version]["tables"].items():
        names, identities = ", ".join(table["columns"]), list(table["columns"].values())
        if table_id != "bulk":
            for key, *values in connection.execute(f"SELECT id, {names} FROM {table['name']}"):
                rows[f"{table_id}/{str(key)[len(table['key_prefix']):]}"] = build_row(identities, values)
            continue
        for group in range(GROUP_COUNT):
            first = group * GROUP_STRIDE
            last = first + GROUP_ROW_COUNT - 1
            condition = (
                f"BETWEEN {first} AND {last}"
                if is_full
                else f"IN ({first}, {generator.randint(first + 1, last - 1)}, {last})"
            )
            variants = connection.execute(
                f"SELECT count(*), {names} FROM {table['name']} WHERE id {condition} GROUP BY {names}"
            ).fetchall()
            if variants:
                rows[f"bulk/{group}"] = build_row(identities, variants[0][1:])
                if variants[0][0] != (GROUP_ROW_COUNT if is_full else 3):
                    anomalies.append(["PARTIAL_BULK", f"group {group}: {variants[:4]}"])
    local_sequence = connection.execute(
        "SELECT max(sequence) FROM local_journal WHERE author = ?", [AUTHOR]
    ).fetchone()[0]
    has_local_triggers = bool(connection.execute("SELECT 1 FROM sqlite_schema WHERE name = 'local_mirror'").fetchone())
    if has_local_triggers:
        if PLAN["corrections"]:
            anomalies += check_running_sum(connection)
        differences = connection.execute(
            "SELECT 'tag', * FROM (SELECT id, a, b FROM tag EXCEPT SELECT * FROM local_mirror) UNION ALL "
            "SELECT 'mirror', * FROM (SELECT * FROM local_mirror EXCEPT SELECT id, a, b FROM tag)"
        ).fetchall()
        if differences:
            anomalies.append(["LOCAL_TRIGGER", str(differences[:4])])
    if "residual_rows" in PLAN["steps"].split(","):
        anomalies += check_residual_rows(connection, version)
    typed_rows = read_typed_rows(connection, is_inverted_version(version))
    rows |= typed_rows
    if is_full or generator.random() < 0.2:
        anomalies += check_violation_query(connection, typed_rows)
    changes = {key: row for key, row in rows.items() if previous_rows.get(key) != row}
    changes |= {key: None for key in previous_rows if key not in rows}
    previous_rows = rows
    append_record(
        "read",
        start=start_time,
        version=version,
        pin=pin,
        pending=pending_count,
        held=held_count,
        held_reasons=[reason for reason, in connection.execute("SELECT DISTINCT reason FROM syncline_quarantine")],
        migration_wait=migration_wait,
        uncorrected=uncorrected_count,
        ledger=ledger,
        local_sequence=local_sequence,
        has_local_triggers=has_local_triggers,
        has_duplicates=any(kind == "unique" for kind, _ in compute_violations(typed_rows)),
        changes=changes,
        anomalies=anomalies,
    )
    return version, ledger.get(AUTHOR, [0, 0])[1]


def choose_row(table_id: str) -> str | None:
    if table_id == "assigned":
        keys = [key for key in previous_rows if key.startswith("assigned/")]
        if not keys or generator.random() < 0.25:
            return None
        return keys[-min(len(keys), int(generator.paretovariate(0.5)))]
    count = dict(item=ITEM_COUNT, tag=TAG_COUNT, bulk=GROUP_COUNT)[table_id]
    return f"{table_id}/{int(count * generator.random() ** 3)}"


def execute_edit(
    connection: sqlite3.Connection, table_id: str, table: dict, row_id: str | None, is_present: bool, value: str
) -> dict:
    name, columns = table["name"], table["columns"]
    kind = "insert" if not is_present else generator.choices(["update", "delete", "insert"], [80, 12, 8])[0]
    names = dict(insert=list(columns), delete=[], update=generator.sample(sorted(columns), generator.randint(1, 2)))[
        kind
    ]
    number = int(row_id.split("/")[1]) if row_id else None
    prefix = generator.choice("kK") if table_id == "tag" else table["key_prefix"]
    key = "NULL" if number is None else f"'{prefix}{number}'" if prefix else str(number)
    cells, condition, source = {column: f"'{value}'" for column in names}, f"id = {key}", ""
    if table_id == "bulk":
        first = number * GROUP_STRIDE
        cells["payload"] = f"randomblob({PLAN['payload_bytes']})"
        key, condition = "i", f"id BETWEEN {first} AND {first + GROUP_ROW_COUNT - 1}"
        source = (
            f" FROM (WITH RECURSIVE s(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM s "
            f"WHERE i + 1 < {first + GROUP_ROW_COUNT}) SELECT i FROM s)"
        )
    if kind == "insert":
        cursor = connection.execute(
            f"{'REPLACE' if is_present else 'INSERT'} INTO {name}(id, {', '.join(cells)}) "
            f"SELECT {key}, {', '.join(cells.values())}{source}"
        )
    elif kind == "update":
        cursor = connection.execute(
            f"UPDATE {name} SET {', '.join(f'{a} = {b}' for a, b in cells.items())} WHERE {condition}"
        )
    else:
        cursor = connection.execute(f"DELETE FROM {name} WHERE {condition}")
    return dict(
        kind=kind,
        row=row_id or f"assigned/{cursor.lastrowid}",
        is_assigned=row_id is None,
        columns=[identity for column in names for identity in columns[column].split("|")],
        value=value,
    )


def commit_transaction(connection: sqlite3.Connection) -> None:
    connection.execute("BEGIN IMMEDIATE")
    version, sequence = read_state(connection, False, time.monotonic())
    sequence += 1
    table_ids = generator.choices(["item", "tag", "assigned"], [5, 2, 2], k=generator.randint(1, 4))
    table_ids += ["bulk"] * (generator.random() < PLAN["bulk_rate"] and (SITE[0] == "l" or PLAN["payload_bytes"] < 100))
    edits, presence, anomalies = [], {}, []
    fcntl.flock(order_file, fcntl.LOCK_EX)
    try:
        edit_time = time.monotonic()
        fleet_file = ROOT / "fleet.clock"
        offset_s = int.from_bytes(fleet_file.read_bytes(), sys.byteorder) if fleet_file.exists() else 0
        skew_s = round(time.time() - edit_time - PLAN["wall_origin"]) - offset_s
        connection.execute("INSERT INTO ledger VALUES (?, ?)", [AUTHOR, sequence])
        connection.execute("REPLACE INTO local_journal VALUES (?, ?)", [AUTHOR, sequence])
        for index, table_id in enumerate(table_ids):
            is_repeated = edits and edits[-1]["row"].startswith(table_id) and generator.random() < 0.2
            row_id = edits[-1]["row"] if is_repeated else choose_row(table_id)
            edit = execute_edit(
                connection,
                table_id,
                PLAN["versions"][version]["tables"][table_id],
                row_id,
                presence.get(row_id, row_id in previous_rows),
                f"{AUTHOR}:{sequence}:{index}",
            )
            presence[edit["row"]] = edit["kind"] != "delete"
            edits.append(edit | dict(previous=previous_rows.get(edit["row"])))
        typed_rows = {row_id: row for row_id, row in previous_rows.items() if is_typed_row(row_id)}
        for index in range(generator.randint(0, PLAN["typed_statements"])):
            typed_rows, new_edits, new_anomalies = execute_typed_statement(
                connection, generator, typed_rows, f"{AUTHOR}:{sequence}:t{index}", is_inverted_version(version)
            )
            edits += new_edits
            anomalies += new_anomalies
        charge_sql = PLAN["corrections"] and execute_charge_statement(connection, generator, AUTHOR, sequence, version)
        select.select([], [], [], 0.002)
    finally:
        fcntl.flock(order_file, fcntl.LOCK_UN)
    if generator.random() < 0.03:
        connection.execute("ROLLBACK")
        return
    append_record(
        "prepare",
        author=AUTHOR,
        sequence=sequence,
        version=version,
        edit_time=edit_time,
        skew_s=skew_s,
        offset_s=offset_s,
        edits=edits,
        charge_sql=charge_sql,
        anomalies=anomalies,
    )
    connection.execute("COMMIT")
    append_record("commit", author=AUTHOR, sequence=sequence)


def run_embedded_sync(bridge: JdbcConnection) -> None:
    """Call the embedding API between two transactions, and record its rounds and notifications."""
    operation = generator.choices([None, "start_sync", "stop_sync", "sync_once", "inspect_site"], [83, 3, 2, 7, 5])[0]
    if (ROOT / f"{SITE}.offline").exists():
        operation = "stop_sync"
    start_time, start_skew = time.monotonic(), read_skew()
    reply = bridge.send_request(operation) if operation else {}
    if operation == "sync_once":
        fields = dict(re.findall(r"(\w+)=([^,\]]*)", reply.get("result", "")))
        code = 1 if "failure" in reply else 5 if fields["isIsolated"] == "true" else 0
        depot = "" if code == 1 else fields["depotName"].replace("headquarters", "hq")
        reply["is_snapshot_loaded"] = fields.get("isSnapshotLoaded") == "true"
        skew_s = start_skew[0] if start_skew == read_skew() else None
        append_record("round", site=SITE, start=start_time, code=code, depot=depot, result=reply, skew_s=skew_s)
    if notifications := bridge.send_request("take_notifications")["notifications"]:
        append_record("notifications", notifications=notifications)


def run_client() -> None:
    history_file.write("\n")  # Ends a line that SIGKILL truncated.
    append_record("start", author=AUTHOR)
    keeps_connection, connection, is_last = generator.random() < 0.6, None, False
    bridge = JdbcConnection(*map(int, sys.argv[4:])) if sys.argv[4:] else None
    while not is_last:
        is_last = bool(select.select([sys.stdin], [], [], generator.expovariate(1 / PLAN["client_interval"]))[0])
        try:
            if SITE in PLAN["embedded"].split(","):
                run_embedded_sync(bridge)
            connection = connection or bridge
            if connection is None:
                connection = sqlite3.connect(
                    f"file:{ROOT}/{SITE}/data.db?mode=rw", uri=True, timeout=90, isolation_level=None
                )
                connection.execute("PRAGMA synchronous = FULL")
                connection.execute("PRAGMA foreign_keys = ON")
            if (
                not is_last
                and generator.random() < 0.6
                and (ROOT / "writing").exists()
                and not (ROOT / f"{SITE}.idle").exists()
            ):
                commit_transaction(connection)
            else:
                start_time = time.monotonic()
                connection.execute("BEGIN")
                read_state(connection, is_last or generator.random() < 0.03, start_time)
                if generator.random() < 0.01:  # A long read transaction pins the WAL, and must repeat its result.
                    select.select([sys.stdin], [], [], generator.uniform(1, 6))
                    read_state(connection, True, start_time)
                connection.execute("COMMIT")
        except sqlite3.Error as error:
            append_record("error", message=repr(error))
            connection = connection and connection.close()
        if connection and not keeps_connection:
            connection = connection.close()


run_client()
