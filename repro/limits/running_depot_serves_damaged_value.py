#!/usr/bin/env python3
"""P2: a depot whose file is damaged while it runs must not give the value to a laptop."""

from support import enroll_site, execute_without_triggers, wait_for_full_comparison
from fleet import Fleet, check_equal, run_scenario
from history.support import JOB_SCHEMA_SQL, NOTE_SQL


def join_from_running_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    wait_for_full_comparison(fleet, "north")
    if not is_control:  # The trigger, in place of a flipped bit.
        execute_without_triggers(fleet, "north", "UPDATE job SET note = 'oew' WHERE id = 1")
    fleet.run_command("join", "a", "--credentials", enroll_site(fleet, "a", "device", "north"))
    check_equal(fleet.query_rows("a", NOTE_SQL), [("new",)], "note at a")


run_scenario(join_from_running_depot)
