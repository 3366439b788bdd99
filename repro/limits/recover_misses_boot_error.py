#!/usr/bin/env python3
"""P5: an unsent edit of a laptop that booted fast must win nothing through a snapshot file older than the error."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from history.support import HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, MachineClocks, run_sync, stop_server


def recover_old_snapshot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    stop_server(fleet, "hq")
    clocks.reboot_machine("a", 2 * HOUR_S)
    fleet.run_command("sql", "a", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    fleet.run_command("sql", "a", "UPDATE job SET note = 'only a' WHERE id = 2; INSERT INTO job VALUES (3, 'only a')")
    fleet.run_command("snapshot", "a", fleet.root / "a.snapshot", expected_code=None)
    clocks.advance_time(10 * MINUTE_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    if not is_control:
        clocks.advance_time(3 * HOUR_S)  # The trigger.
    fleet.run_command("recover", "hq", fleet.root / "a.snapshot", expected_code=None)  # A refusal loses nothing.
    fleet.start_server("hq")
    run_sync(fleet, "a", expected_code=3)
    clocks.set_clock_error("a", 0)
    fleet.sync_all()
    fleet.add_devices("c")
    fleet.sync_all()
    fleet.check_all_devices("SELECT note FROM job", [("later",), ("only a",), ("only a",)])
    for site in "a", "b", "c":
        fleet.run_command("digest", site, "--depot", fleet.addresses["hq"])
        check_equal(run_sync(fleet, site)["stderr"], "", f"warnings of {site}")
    check_equal(fleet.query_rows("a", "SELECT row_key FROM syncline_conflicts"), [(1,)], "conflicts of a")


run_scenario(recover_old_snapshot)
