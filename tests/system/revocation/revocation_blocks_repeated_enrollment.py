#!/usr/bin/env python3
"""OPS-16: repeating an interrupted enroll --csv must write the credentials of every unrevoked site.

Trigger: one of its sites is revoked before the repetition. The control revokes none.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, SetupError, check_equal, run_scenario
from support.recovery import JOB_SQL

SITE_NAMES = [f"laptop-{index}" for index in range(1000)]


def repeat_enrollment_after_revocation(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    csv_file = fleet.root / "laptops.csv"
    csv_file.write_text("\n".join(["name", *SITE_NAMES]))
    output_directory = fleet.root / "credentials"
    options = ["--csv", csv_file, "--depot", fleet.addresses[HEADQUARTERS], "--output", output_directory]

    def count_missing_files() -> int:
        return sum(not (output_directory / f"{name}.credentials").exists() for name in SITE_NAMES[1:])

    command = [fleet.launcher, "enroll", fleet.root / HEADQUARTERS, *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None and not any(output_directory.glob("*.credentials")):
            time.sleep(0.002)
        process.kill()
    if count_missing_files() == 0:
        raise SetupError("enroll finished before SIGKILL")
    if not is_control:
        fleet.run_command("revoke", HEADQUARTERS, SITE_NAMES[0])
    result = fleet.run_command("enroll", HEADQUARTERS, *options, expected_code=None)
    check_equal(count_missing_files(), 0, f"enrolled sites without credentials ({result.stderr.strip()})")


run_scenario(repeat_enrollment_after_revocation)
