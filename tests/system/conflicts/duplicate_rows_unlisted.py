#!/usr/bin/env python3
"""CONFLICT-1: two sites delete one row and within a minute insert others. That is listed as duplicate_rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until


def replace_lines(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE line(id INTEGER PRIMARY KEY, cents INTEGER); INSERT INTO line VALUES (1, 100);"
    )
    fleet.add_devices("a")
    delete_sql, insert_sql = "DELETE FROM line;", "INSERT INTO line(cents) VALUES (120);"
    fleet.execute_sql("a", delete_sql + insert_sql)
    if is_control:
        fleet.execute_sql("hq", f"BEGIN IMMEDIATE; {delete_sql} {insert_sql} COMMIT;")
    else:  # The trigger: the running server seals between the two commits.
        fleet.execute_sql("hq", delete_sql)
        wait_until(lambda: fleet.get_status("hq")["pending_edit_count"] == 0, "hq sends the DELETE", 30)
        fleet.execute_sql("hq", insert_sql)
    fleet.sync_all()
    fleet.check_all_devices("SELECT cents FROM line", [(120,), (120,)])
    kinds = {site: fleet.query_rows(site, "SELECT kind FROM syncline_conflict_hints") for site in ("a", "hq")}
    check_equal(kinds, dict.fromkeys(kinds, [("duplicate_rows",)]), "conflicts")


run_scenario(replace_lines)
