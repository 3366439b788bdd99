#!/usr/bin/env python3
"""CONFLICT-1: a duplicate_rows hint can be wrong, so no list or count of conflicts includes it.

Trigger: two laptops delete one row, and each saves a different existing row with INSERT OR REPLACE.
The control saves them with UPDATE.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL
from fleet import Fleet, check_equal, check_open_promise, run_scenario


def delete_and_save_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + "INSERT INTO job VALUES (3, 'cancelled');")
    fleet.add_devices("a", "b")
    for key, site in enumerate(fleet.devices, 1):
        fleet.execute_sql(site, "DELETE FROM job WHERE id = 3")
        update_sql = f"UPDATE job SET note = 'saved' WHERE id = {key}"
        fleet.execute_sql(site, update_sql if is_control else f"INSERT OR REPLACE INTO job VALUES ({key}, 'saved')")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM job", [(1, "saved"), (2, "saved")])
    fleet.check_all_devices("SELECT row_key, kind FROM syncline_conflicts", [])
    fleet.check_all_devices("SELECT conflict_count FROM syncline_status", [(0,)])

    hint_count = 0 if is_control else 1
    status = fleet.get_status("a")
    check_open_promise(status["conflict_hint_count"] == 0, "a hint names rows that are not duplicated")
    check_equal((status["conflict_count"], status["conflict_hint_count"]), (0, hint_count), "counts in status")
    report = json.loads(fleet.run_command("conflicts", "a", "--json").stdout)
    check_equal((report["conflict_count"], report["conflicts"], len(report["hints"])), (0, [], hint_count), "conflicts")
    sites = json.loads(fleet.run_command("fleet", "hq", "--json").stdout)["sites"]
    check_equal({site["conflict_count"] for site in sites if site["name"] != "hq"}, {0}, "conflict counts in fleet")


run_scenario(delete_and_save_rows)
