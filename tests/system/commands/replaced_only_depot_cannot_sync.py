#!/usr/bin/env python3
"""OPS-3, P1: restore runs over a fleet's only depot. 'sync replaced-1' must send the edits that only it holds."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import JOB_SQL, stop_server


def sync_replaced_directory(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    site = "a" if is_control else HEADQUARTERS
    fleet.run_command("backup", site, fleet.root / "site.backup")
    stop_server(fleet, HEADQUARTERS)
    fleet.execute_sql(site, "UPDATE job SET price = 11 WHERE id = 1")
    fleet.run_command("restore", site, fleet.root / "site.backup")

    errors = [fleet.run_command("sync", f"{site}/replaced-1", expected_code=None).stderr]
    fleet.start_server(HEADQUARTERS)
    errors.append(fleet.run_command("sync", f"{site}/replaced-1", expected_code=None).stderr)
    fleet.sync_all()
    check_equal(fleet.query_rows("b", "SELECT price FROM job WHERE id = 1"), [(11,)], f"after {errors}")


run_scenario(sync_replaced_directory)
