#!/usr/bin/env python3
"""Three copies of one laptop write different values with equal timestamps; every site must follow MERGE-5 and P2.

Usage: run_ties.py SEED [--writer page|sql] [--history-seconds N] [--round-count N] [--actions LIST] [--keep]

Between the writes, sites sync in random order, are pinned and restored, and the depot loses its log, which forces
snapshots. The writers are sqlite3 shells whose clocks libfaketime stops at one instant.
"""

import argparse
import os
import random
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from fleet import check_equal, get_skewed_environment, run_scenario

COPIES = ["copy0", "copy1", "copy2"]
COLUMNS = ["a", "b", "c"]
VALUES = [None, -1, 2**40, 0.5, 1e20, "", "a", "B", "\u00e9", "\U0001f527", "\uffee", b"\x01", b"\xff"]
STORAGE_CLASSES = [type(None), int, float, str, bytes]
ROW_COUNT = 120
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seed", type=int)
parser.add_argument("--writer", choices=["page", "sql"])
parser.add_argument("--history-seconds", type=int)
parser.add_argument("--round-count", type=int, default=10)
parser.add_argument("--actions", default="migrate,lose_log,pin,backup,restore,recover")
parser.add_argument("--keep", action="store_true")
OPTIONS = parser.parse_args()
generator = random.Random(OPTIONS.seed)
# (row id, column or "insert" or "delete"): (timestamp, version of a transformed column, storage class, value).
latest_writes = {}


def format_literal(value):
    return "NULL" if value is None else f"x'{value.hex()}'" if isinstance(value, bytes) else repr(value)


def record_write(row_id, target, timestamp, version=1, value=None):
    write = (timestamp, version if target == "a" else 1, STORAGE_CLASSES.index(type(value)), value)
    if latest_writes.setdefault((row_id, target), write) != write:
        latest_writes[row_id, target] = max(write, latest_writes[row_id, target])


def write_rows(fleet, site, row_ids, wall_time_s):
    """Make exactly one edit for each of `row_ids`, so that its index is the timestamp's counter."""
    version = fleet.query_rows(site, "SELECT schema_version FROM syncline_status")[0][0]
    rows = {row[0]: dict(zip(COLUMNS, row[1:])) for row in fleet.query_rows(site, "SELECT id, a, b, c FROM job")}
    statements = []
    for index, row_id in enumerate(row_ids):
        timestamp = (wall_time_s, index)
        kind = generator.choices(["update", "insert", "delete"], [7, 2, 1])[0] if row_id in rows else "insert"
        cells = {}
        if kind == "update":
            for column in generator.sample(COLUMNS, 2):
                cells[column] = generator.choice([value for value in VALUES if value != rows[row_id][column]])
            assignments = ", ".join(f"{column} = {format_literal(value)}" for column, value in cells.items())
            statements.append(f"UPDATE job SET {assignments} WHERE id = {row_id};")
        elif kind == "insert":
            cells = {column: generator.choice(VALUES) for column in COLUMNS}
            literals = ", ".join(map(format_literal, cells.values()))
            statements.append(f"REPLACE INTO job(id, a, b, c) VALUES ({row_id}, {literals});")
        else:
            statements.append(f"DELETE FROM job WHERE id = {row_id};")
        record_write(row_id, kind, timestamp)
        for column, value in cells.items():
            record_write(row_id, column, timestamp, version, value)
    subprocess.run(
        ["sqlite3", "-bail", fleet.root / site / "data.db", f"BEGIN; {' '.join(statements)} COMMIT;"],
        env=get_skewed_environment(time.strftime("%F %T", time.localtime(wall_time_s))),
        check=True,
    )


def compute_expected_row(row_id, final_version):
    if latest_writes[row_id, "insert"][0] <= latest_writes[row_id, "delete"][0]:
        return None
    _, version, _, value = latest_writes[row_id, "a"]
    for _ in range(version, final_version):
        value = value + "+" if isinstance(value, str) else value
    return row_id, value, latest_writes[row_id, "b"][3], latest_writes[row_id, "c"][3]


def run_random_action(fleet):
    site = generator.choice(fleet.devices)
    action = "sync" if generator.random() < 0.5 else generator.choice(OPTIONS.actions.split(","))
    backup_file, code = fleet.root / f"{site}.backup", 0
    if action == "sync":
        code = fleet.run_command("sync", site, expected_code=None).returncode
    elif action == "migrate":
        fleet.publish_migration("UPDATE job SET a = CASE typeof(a) WHEN 'text' THEN a || '+' ELSE a END;")
    elif action == "lose_log":
        time.sleep(1)  # The server merges what it has acknowledged.
        fleet.kill_server("hq")
        for path in (fleet.root / "hq").glob("log.db*"):
            path.unlink()
        fleet.start_server("hq")
    elif action == "recover":
        fleet.run_command("snapshot", "hq", fleet.root / "hq.snapshot")
        code = fleet.run_command("recover", site, fleet.root / "hq.snapshot", expected_code=None).returncode
    elif action == "pin":
        version, pin = fleet.query_rows(site, "SELECT schema_version, pinned_version FROM syncline_status")[0]
        fleet.run_command(*(["unpin", site] if pin else ["pin", site, version]))
    elif action == "restore" and backup_file.exists():
        fleet.run_command("restore", site, backup_file)
    else:
        action = "backup"
        fleet.run_command("backup", site, backup_file)
    print(action, site, code, file=sys.stderr)


def check_ties(fleet, is_control):
    java_options = ["-XX:ActiveProcessorCount=2"]
    if OPTIONS.writer:
        java_options.append(f"-Dsyncline.merge.writer={OPTIONS.writer}")
    if OPTIONS.history_seconds:
        java_options.append(f"-Dsyncline.history.deviceMillis={OPTIONS.history_seconds * 1000}")
    fleet.environment = os.environ | {"JAVA_OPTS": " ".join(java_options)}
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, a, b, c); CREATE INDEX job_b ON job(b);"
        f"INSERT INTO job(id) VALUES {', '.join(f'({row_id})' for row_id in range(ROW_COUNT))};"
    )
    for row_id in range(ROW_COUNT):
        record_write(row_id, "delete", (-1, 0))
        for target in ["insert", *COLUMNS]:
            record_write(row_id, target, (0, 0))
    fleet.add_devices(COPIES[0], "reader")
    for site in COPIES[1:]:
        fleet.copy_site(COPIES[0], site)
        fleet.devices.append(site)
    for _ in range(OPTIONS.round_count):
        time.sleep(1.1)
        row_ids, wall_time_s = generator.sample(range(ROW_COUNT), 30), int(time.time())
        print("write", wall_time_s, file=sys.stderr)
        for site in COPIES:
            write_rows(fleet, site, row_ids, wall_time_s)
        for _ in range(generator.randint(1, 5)):
            run_random_action(fleet)
    for site in fleet.devices:
        fleet.run_command("unpin", site)
    for site in fleet.devices:
        fleet.run_command("sync", site, expected_code=None)
    for site in fleet.devices:
        result = fleet.run_command("sync", site, expected_code=None)
        check_equal(result.returncode, 0, f"{site}: {result.stderr}: exit code of the last sync")
    for site in ["hq", *fleet.devices]:
        check_equal(fleet.query_rows(site, "SELECT * FROM syncline_differences LIMIT 3"), [], f"{site}: differences")
        rows = {row[0]: row for row in fleet.query_rows(site, "SELECT id, a, b, c FROM job")}
        for row_id in range(ROW_COUNT):
            check_equal(rows.get(row_id), compute_expected_row(row_id, fleet.schema_version), f"{site}: row {row_id}")


run_scenario(check_ties)
