#!/usr/bin/env python3
"""P5: `recover` takes a rebooted laptop's unsent edits only with the file's true time, which exposes a fast clock.

The file is exactly as old as the error. The laptop never syncs again. In the control its clock is right.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, create_stopped_fleet, run_sync
from fleet import Fleet, check_equal, check_true, run_scenario


def recover_rebooted_laptop(fleet: Fleet, is_control: bool) -> None:
    clocks = create_stopped_fleet(fleet)
    file = fleet.root / "a.snapshot"
    clocks.reboot_machine("a", 0 if is_control else 2 * HOUR_S)
    clocks.execute_with_driver("a", "UPDATE job SET note = 'of a'")
    fleet.run_command("snapshot", "a", file)
    write_time = clocks.format_true_time()
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(HOUR_S)

    error = fleet.run_command("recover", "hq", file, expected_code=1).stderr
    check_true("--written-at" in error, f"error without a time: {error}")
    if not is_control:
        error = fleet.run_command("recover", "hq", file, "--written-at", write_time, expected_code=1).stderr
        check_true("correct that clock and write the snapshot again" in error, f"error with the time: {error}")
        clocks.set_clock_error("a", 0)
        file = fleet.root / "corrected.snapshot"
        fleet.run_command("snapshot", "a", file)
        write_time = clocks.format_true_time()
    fleet.run_command("recover", "hq", file, "--written-at", write_time)
    fleet.start_server("hq")
    for _ in range(2):
        run_sync(fleet, "b")
    check_equal(fleet.query_rows("b", "SELECT note FROM job"), [("later",), ("of a",)], "notes of b")


run_scenario(recover_rebooted_laptop)
