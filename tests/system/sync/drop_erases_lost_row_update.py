#!/usr/bin/env python3
"""A value that is listed as `lost_row` is still listed, or archived, after its column is dropped (B1, P11, S2).

Trigger: `skip` lets an UPDATE apply without the INSERT of its row. A migration drops the updated column, and the INSERT
is then released. In the control the migration drops another column.
"""

import contextlib
import json
import sqlite3
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario, wait_until
from support.depot_links import wait_for_depot_links, wait_for_held_edits

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT, hours REAL);"
SETTLE_DELAY_S = 3


def get_quarantine(fleet: Fleet) -> dict[str, list[dict[str, object]]]:
    return json.loads(fleet.run_command("quarantine", HEADQUARTERS, "--json").stdout)


def count_lost_row_groups(fleet: Fleet) -> int:
    return sum(group["reason"] == "lost_row" for group in get_quarantine(fleet)["groups"])


def dump_archives(fleet: Fleet) -> str:
    statements: list[str] = []
    for path in (fleet.root / HEADQUARTERS / "archive").glob("*.db"):
        with contextlib.closing(sqlite3.connect(path)) as connection:
            statements.extend(connection.iterdump())
    return "\n".join(statements)


def lose_first_batch(fleet: Fleet) -> None:
    """The INSERT reaches only the stream of north, and the UPDATE that of south. Only the latter is relayed."""
    fleet.add_depot("north")
    fleet.add_depot("south")
    fleet.join_site("laptop", "device")
    fleet.add_devices("relay")
    wait_for_depot_links(fleet)
    fleet.kill_server(HEADQUARTERS)
    fleet.execute_sql("laptop", "INSERT INTO job VALUES (1, 'first', 1)")
    fleet.run_command("sync", "laptop", "--depot", fleet.addresses["north"], expected_code=None)
    wait_until(lambda: bool(fleet.query_rows("south", "SELECT 1 FROM job")), "south has the first batch")
    fleet.execute_sql("laptop", "UPDATE job SET note = 'second'")
    fleet.sync_device("laptop", "south")
    fleet.sync_device("relay", "south")
    fleet.kill_server("north")
    fleet.kill_server("south")
    fleet.start_server(HEADQUARTERS)
    fleet.run_command("revoke", HEADQUARTERS, "north")
    fleet.run_command("revoke", HEADQUARTERS, "south", "--key-destroyed")
    fleet.sync_all()


def release_insert_after_drop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    lose_first_batch(fleet)
    wait_for_held_edits(fleet, HEADQUARTERS)
    (missing,) = get_quarantine(fleet)["missing_predecessors"]
    fleet.run_command("skip", HEADQUARTERS, "--site", missing["author"], "--batch", missing["batch"])
    wait_until(lambda: count_lost_row_groups(fleet) == 1, "headquarters lists the update as lost_row")

    fleet.publish_migration(f"ALTER TABLE job DROP {'hours' if is_control else 'note'}")
    fleet.run_command("quarantine", HEADQUARTERS, "--release")
    wait_until(lambda: bool(fleet.query_rows(HEADQUARTERS, "SELECT 1 FROM job")), "the row returns")
    time.sleep(SETTLE_DELAY_S)

    quarantine = get_quarantine(fleet)
    listed_values = [entry["values"] for entry in quarantine["held_edits"] + quarantine["dropped_values"]]
    stored_text = repr(fleet.query_rows(HEADQUARTERS, "SELECT * FROM job")) + dump_archives(fleet)
    check_true(
        "second" in stored_text + repr(listed_values),
        f"note='second' is in no table, archive or list of headquarters: listed_values={listed_values},"
        f" lost_row_group_count={count_lost_row_groups(fleet)}",
    )


run_scenario(release_insert_after_drop)
