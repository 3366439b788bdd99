#!/usr/bin/env python3
"""P2: `quarantine --release` refuses late edits whose row clocks headquarters has lost. The way that it names is exact."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks, stop_server
from support.row_history import sync_until_note
from support.sync_processes import try_sync

NOTES_SQL = "SELECT note FROM job WHERE id <= 2 ORDER BY id"


def release_late_edits(fleet: Fleet, is_control: bool) -> None:
    def recover_from(site: str) -> None:
        fleet.run_command("snapshot", site, fleet.root / f"{site}.snapshot")
        fleet.run_command("recover", "hq", fleet.root / f"{site}.snapshot")

    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "late")
    clocks.execute_sql("late", "UPDATE job SET note = 'late'")
    clocks.advance_time(DAY_S)
    clocks.execute_sql("hq", "UPDATE job SET note = 'newer' WHERE id = 1")
    sync_until_note(fleet, "a", "newer")
    clocks.advance_time(21 * DAY_S)
    collect_row_clocks(clocks, "a")
    if not is_control:  # The trigger: headquarters keeps only the row clocks of a.
        stop_server(fleet, "hq")
        for file in (fleet.root / "hq").glob("data.db*"):
            file.unlink()
        recover_from("a")
        fleet.start_server("hq")
    wait_until(lambda: try_sync(fleet, "late").returncode == 0, "late syncs")
    if not is_control:
        wait_until(lambda: fleet.get_status("hq")["quarantined_edit_count"] > 0, "hq holds the late edits")
        result = fleet.run_command("quarantine", "hq", "--release", expected_code=None)
        check_true(result.returncode == 1 and "syncline recover" in result.stderr, f"release: {result.stderr}")
        check_equal(fleet.query_rows("hq", NOTES_SQL)[0], ("newer",), "note of hq after the refusal")
        recover_from("late")
    wait_until(lambda: try_sync(fleet, "a").returncode == 0, "a syncs")
    wait_until(lambda: fleet.query_rows("hq", NOTES_SQL)[1] == ("late",), "hq has the late edits")
    for site in "hq", "a", "late":
        check_equal(fleet.query_rows(site, NOTES_SQL), [("newer",), ("late",)], f"notes of {site}")


run_scenario(release_late_edits)
