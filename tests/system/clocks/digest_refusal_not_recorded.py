#!/usr/bin/env python3
"""P5, CLOCK-1: a tablet that `digest --depot` reports as two hours fast gains nothing after the correction."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks
from fleet import Fleet, check_equal, run_scenario


def refuse_digest(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("tablet", "laptop")
    fleet.sync_all()
    clocks.set_clock_error("tablet", 2 * HOUR_S)
    clocks.execute_sql("tablet", "UPDATE job SET note = 'earlier, fast clock' WHERE id = 1")
    command = "compare" if is_control else "digest"  # The trigger.
    fleet.run_command(command, "tablet", "--depot", fleet.addresses["hq"], expected_code=3)
    clocks.set_clock_error("tablet", 0)
    clocks.advance_time(HOUR_S)
    clocks.execute_sql("laptop", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.advance_time(3 * HOUR_S)
    fleet.sync_all()
    check_equal(
        fleet.query_rows("laptop", NOTE_SQL),
        [("later",)],
        f"note (restampings={fleet.get_status('tablet')['restampings']})",
    )


run_scenario(refuse_digest)
