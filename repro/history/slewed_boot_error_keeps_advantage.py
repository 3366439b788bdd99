#!/usr/bin/env python3
"""P5, B8: a refused tablet that booted with a fast clock and is corrected by slewing gains nothing."""

from support import DAY_S, HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync
from fleet import Fleet, check_equal, run_scenario


def slew_fast_clock(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("tablet", "laptop")
    fleet.sync_all()
    clocks.reboot_machine("tablet", 2 * HOUR_S)
    clocks.execute_sql("tablet", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    run_sync(fleet, "tablet", expected_code=3)
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("laptop", "UPDATE job SET note = 'later' WHERE id = 1")

    clocks.advance_time(DAY_S)  # At chrony's default maxslewrate of 1/12, two hours take one day.
    if is_control:
        clocks.set_clock_error("tablet", 0)
    else:
        clocks.slew_clock("tablet", -2 * HOUR_S)  # The trigger.
    fleet.sync_all()
    check_equal(
        fleet.query_rows("laptop", NOTE_SQL),
        [("later",)],
        f"note (restampings={fleet.get_status('tablet')['restampings']})",
    )


run_scenario(slew_fast_clock)
