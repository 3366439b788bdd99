#!/usr/bin/env python3
"""`review` lists an orphan, a duplicate, a dropped value and a lost write with their authors, and no lost updated_at."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario, wait_until

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id REFERENCES customer, code UNIQUE, state, fax, updated_at);
CREATE TRIGGER job_time AFTER UPDATE OF state ON job BEGIN
  UPDATE job SET updated_at = strftime('%Y-%m-%d %H:%M:%f', 'now') WHERE id = new.id;
END;
INSERT INTO customer VALUES (7);
INSERT INTO job(id) VALUES (1);
"""


def review_entries(fleet: Fleet, _is_control: bool) -> None:
    def list_entries(site: str, *options: str) -> list[tuple[object, ...]]:
        entries = json.loads(fleet.run_command("review", site, "--json", *options).stdout)["entries"]
        return [(entry["kind"], entry["author"], *entry["key"], entry["winner_value"]) for entry in entries]

    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET state = 'open', fax = '1'")
    fleet.execute_sql("ana", "INSERT INTO job(id, customer_id, code) VALUES (2, 7, NULL), (3, NULL, 'J')")
    fleet.run_command(
        "sql", "ben", "UPDATE job SET state = 'done'; DELETE FROM customer; INSERT INTO job(id, code) VALUES (4, 'J')"
    )
    fleet.sync_device("ben")
    fleet.publish_migration("ALTER TABLE job DROP fax")

    warnings = fleet.run_command("sync", "ana").stderr
    check_true("2 constraint violations" in warnings, f"sync warned {warnings!r}")
    duplicate, orphan, dropped = (
        ("unique", "ana", 3, None),
        ("foreign_key", "ana", 2, None),
        ("dropped", "ana", 1, None),
    )
    check_equal(list_entries("ana"), [duplicate, orphan, dropped, ("overwritten", "ana", 1, "done")], "ana's entries")
    wait_until(lambda: len(fleet.query_rows(HEADQUARTERS, "SELECT 1 FROM job")) == 4, "headquarters merges the jobs")
    other_duplicate = ("unique", "ben", 4, None)
    check_equal(list_entries(HEADQUARTERS), [duplicate, other_duplicate, orphan, dropped], "headquarters' entries")
    check_equal(list_entries(HEADQUARTERS, "--acknowledge", "--author", "ana"), [other_duplicate], "the open entries")

    fleet.run_command("review", "ana", "--check", expected_code=1)
    fleet.run_command("review", "ana", "--check", "--acknowledge")
    check_equal(fleet.get_status("ana")["warnings"], [], "the warnings after --acknowledge")
    check_equal(len(list_entries("ana", "--reopen")), 4, "the number of reopened entries")
    fleet.execute_sql("ana", "UPDATE job SET customer_id = NULL, code = NULL WHERE id < 4")
    fleet.sync_device("ana")
    check_equal(fleet.get_status("ana")["warnings"], [], "the warnings after the rows were corrected")


run_scenario(review_entries)
