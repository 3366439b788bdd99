#!/usr/bin/env python3
"""`--acknowledge` removes exactly the selected entries from the lists, counts and warnings, and `--reopen` undoes it."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

COUNT_QUERY = "SELECT conflict_count, dropped_value_count FROM syncline_status"


def acknowledge_entries(fleet: Fleet, _is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, state, fax); CREATE TABLE item(id INTEGER PRIMARY KEY, price, note);"
        "INSERT INTO job VALUES (1, 'new', NULL); INSERT INTO item VALUES (1, 0, NULL)"
    )
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET state = 'open', fax = '1'; UPDATE item SET price = 1, note = 1")
    fleet.run_command("sql", "ben", "UPDATE job SET state = 'done'; UPDATE item SET note = 2")
    fleet.sync_device("ben")
    fleet.publish_migration(
        "PRAGMA syncline_corrections = OFF; ALTER TABLE job DROP fax; ALTER TABLE job ADD total;"
        "UPDATE job SET total = (SELECT sum(price) FROM item)"
    )
    fleet.sync_device("ana")
    check_equal(fleet.query_rows("ana", COUNT_QUERY), [(2, 2)], "the counts")

    def run_listing(command: str, *options: str) -> dict:
        return json.loads(fleet.run_command(command, "ana", "--json", *options).stdout)

    for options in (["--before", "7d"], ["--author", "ben"]):
        check_equal(run_listing("quarantine", "--acknowledge", *options)["acknowledged_count"], 0, str(options))
    fleet.run_command("conflicts", "ana", "--acknowledge", "--table", "jobs", expected_code=1)
    fleet.run_command("conflicts", "ana", "--table", "job", expected_code=2)
    conflicts = run_listing("conflicts", "--acknowledge", "--table", "JOB")["conflicts"]
    check_equal([entry["table"] for entry in conflicts], ["item"], "the open conflicts")
    values = run_listing("quarantine", "--acknowledge", "--table", "item", "--author", "ana")["dropped_values"]
    check_equal([entry["reason"] for entry in values], ["dropped"], "the open values")
    status = fleet.get_status("ana")
    check_equal([status[name] for name in ("conflict_count", "dropped_value_count", "warnings")], [1, 1, []], "status")

    check_equal(run_listing("conflicts", "--reopen")["reopened_count"], 1, "reopened_count")
    check_equal(run_listing("quarantine", "--purge")["purged_value_count"], 2, "purged_value_count")
    check_equal(fleet.query_rows("ana", COUNT_QUERY), [(2, 0)], "the final counts")


run_scenario(acknowledge_entries)
