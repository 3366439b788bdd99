#!/usr/bin/env python3
"""M1, R6: an exported edit does not replace a later value, also if the site has collected its timestamp.

Trigger: the script runs on a laptop three weeks after both edits. The control runs it at headquarters.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, collect_row_clocks
from support.recovery import run_sql_file
from support.row_history import sync_until_note


def replay_after_collection(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("old", "new")
    clocks.execute_sql("old", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.execute_sql("old", "INSERT INTO job VALUES (7, 'deleted later'), (8, 'x'); DELETE FROM job WHERE id = 8")
    clocks.execute_sql(HEADQUARTERS, "INSERT INTO job VALUES (9, 'earlier')")
    clocks.execute_sql("old", "INSERT INTO job VALUES (9, 'later in script')")
    clocks.execute_sql(HEADQUARTERS, "INSERT INTO job VALUES (7, 'x'), (8, 'inserted later')")
    clocks.execute_sql(HEADQUARTERS, "DELETE FROM job WHERE id = 7")
    script_file = fleet.root / "old.sql"
    fleet.run_command("export", "old", script_file)
    clocks.execute_sql(HEADQUARTERS, "UPDATE job SET note = 'later' WHERE id = 1")
    sync_until_note(fleet, "new", "later")
    clocks.advance_time(21 * DAY_S)

    def has_collected() -> bool:
        collect_row_clocks(clocks, "new")
        return fleet.get_status("new")["collected_before_time"] is not None

    wait_until(has_collected, "the laptop collects row clocks")
    fleet.sync_device("new")
    site = HEADQUARTERS if is_control else "new"
    result = run_sql_file(fleet, site, script_file)
    check_equal(result.returncode, 0, f"exit code of sql ({result.stderr})")
    check_true("'later'" in result.stderr, f"sql does not print the later value: {result.stderr}")
    check_equal(fleet.query_rows(site, NOTE_SQL), [("later",)], f"the note of job 1 at {site=}")
    rows = fleet.query_rows(site, "SELECT id, note FROM job WHERE id BETWEEN 7 AND 9 ORDER BY id")
    check_equal(rows, [(8, "inserted later"), (9, "later in script")], f"the other jobs at {site=}")


run_scenario(replay_after_collection)
