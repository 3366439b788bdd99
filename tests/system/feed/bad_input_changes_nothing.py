#!/usr/bin/env python3
"""An unknown feed, table or cursor gets an error that names it, and changes no feed.

Trigger: those commands. The control runs none.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario
from support.feeds import create_mirror, run_feed_command
from support.recovery import JOB_SQL

UNKNOWN_CURSOR = "1-0123456789abcdef"


def check_scenario(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + "CREATE VIEW open_job AS SELECT * FROM job;")
    mirror, other = create_mirror(fleet, HEADQUARTERS), create_mirror(fleet, HEADQUARTERS, name="other")
    mirror.read_changes()
    other.read_changes()
    listing = run_feed_command(fleet, "list", HEADQUARTERS, "--json").stdout
    cases = [
        ("create", "MIRROR"),
        ("create", "a b'; --"),
        ("create", "new", "--tables", "jobs"),
        ("create", "new", "--tables", "open_job"),
        ("read", "absent"),
        ("read", "mirror", "--after", "seven"),
        ("read", "mirror", "--follow", "--after", other.cursor),
        ("acknowledge", "mirror", UNKNOWN_CURSOR),
        ("acknowledge", "mirror", other.cursor),
        ("drop", "absent"),
    ]
    for verb, *arguments in [] if is_control else cases:
        result = run_feed_command(fleet, verb, HEADQUARTERS, *arguments, expected_code=1)
        check_true(arguments[-1] in result.stderr and not result.stdout, f"feed {verb} {arguments}: {result}")
    check_equal(run_feed_command(fleet, "list", HEADQUARTERS, "--json").stdout, listing, "feed list")
    check_equal(mirror.read_changes(), [], "changes")
    mirror.cursor = UNKNOWN_CURSOR
    check_equal(mirror.read_reloads("job"), {"job": "unknown_cursor"}, "reloads")


run_scenario(check_scenario)
