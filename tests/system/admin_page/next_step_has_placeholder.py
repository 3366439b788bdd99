#!/usr/bin/env python3
"""Z6: the command in a problem's next step runs as it is shown.

Trigger: the problem is a violation, whose next step has the placeholder DIR. The control replaces that.
"""

import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.admin_page import AdminServer, PART_SCHEMA_SQL, create_unique_violation


def run_next_step(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(PART_SCHEMA_SQL)
    fleet.add_devices("a")
    create_unique_violation(fleet)
    server = AdminServer(fleet)
    wait_until(lambda: server.fetch_report()["violation_count"], "the page lists the violation")
    problem = next(
        item
        for item in server.fetch_report()["fleet_problems"]
        if "violations" in item["next_step"] or "review" in item["next_step"]
    )
    arguments = re.search(r"'syncline ([^']+)'", problem["next_step"])[1].split()
    if is_control:
        arguments = ["hq" if argument == "DIR" else argument for argument in arguments]
    result = subprocess.run([fleet.launcher, *arguments], cwd=fleet.root, capture_output=True, text=True)
    check_equal(result.returncode, 0, f"exit code of {arguments} ({result.stderr})")


run_scenario(run_next_step)
