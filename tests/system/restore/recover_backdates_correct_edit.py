#!/usr/bin/env python3
"""MERGE-1, OPS-5: an unsent edit that `recover` takes from a rebooted laptop's snapshot beats an earlier write.

All clocks are correct, and that laptop does not sync again. In the control it has not rebooted.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal, run_scenario


def recover_rebooted_laptop(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()

    clocks.execute_sql("b", "UPDATE job SET note = 'open' WHERE id = 1")
    fleet.sync_all()
    stop_server(fleet, "hq")
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(DAY_S)
    if not is_control:
        clocks.reboot_machine("a")
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    fleet.run_command("snapshot", "a", fleet.root / "a.snapshot")
    arguments = [] if is_control else ["--written-at", clocks.format_true_time()]
    fleet.run_command("recover", "hq", fleet.root / "a.snapshot", *arguments)
    fleet.start_server("hq")
    for _ in range(2):
        run_sync(fleet, "b")
    check_equal(
        fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of a={fleet.get_status('a')['restampings']})"
    )


run_scenario(recover_rebooted_laptop)
