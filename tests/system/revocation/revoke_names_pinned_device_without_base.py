#!/usr/bin/env python3
"""P8: the revocation of a depot names each pinned laptop whose rebuild would raise its pin.

Trigger: headquarters has lost its bases. The control keeps them, and `revoke` must name no laptop.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until
from support.recovery import JOB_SQL
from support.sync_processes import try_sync


def revoke_without_base(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    fleet.add_devices("ana", "ben", "stolen")
    fleet.run_command("pin", "ana", 1)
    fleet.publish_migration("ALTER TABLE job ADD note TEXT;")

    def is_pin_reported() -> bool:
        try_sync(fleet, "ana")
        report = "".join(fleet.run_command("fleet", HEADQUARTERS, "--json").stdout.split())
        return '"pinned_version":1' in report

    wait_until(is_pin_reported, "headquarters has the pin of site=ana")
    if not is_control:
        shutil.rmtree(fleet.root / HEADQUARTERS / "bases")
    for revoked_site, expected_count in ("stolen", 0), ("north", 0 if is_control else 1):
        warnings = fleet.run_command("revoke", HEADQUARTERS, revoked_site).stderr
        for text in "has no base", "ana is pinned to version 1":
            check_equal(warnings.count(text), expected_count, f"count of {text=} for {revoked_site=} in {warnings=}")


run_scenario(revoke_without_base)
