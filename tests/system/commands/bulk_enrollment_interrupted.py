#!/usr/bin/env python3
"""OPS-16: enroll --csv gets SIGTERM. All sites must have credentials, at the latest after it is repeated."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import JOB_SQL

SITE_COUNT = 1000


def repeat_interrupted_enrollment(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    csv_file = fleet.root / "laptops.csv"
    csv_file.write_text("name\n" + "".join(f"laptop-{index}\n" for index in range(SITE_COUNT)))
    options = ["--csv", csv_file, "--role", "device", "--depot", fleet.addresses[HEADQUARTERS], "--output"]
    with subprocess.Popen(
        [fleet.launcher, "enroll", fleet.root / HEADQUARTERS, *options, fleet.root / "output-1"],
        stdout=subprocess.DEVNULL,
    ) as process:
        while process.poll() is None and not any(fleet.root.glob("output-1/*.credentials")):
            time.sleep(0.002)
        if not is_control:
            process.terminate()
    result = fleet.run_command("enroll", HEADQUARTERS, *options, fleet.root / "output-2", expected_code=None)
    check_equal(
        len({path.name for path in fleet.root.glob("output-*/*.credentials")}),
        SITE_COUNT,
        f"credentials files after the second run ({result.stderr.strip()})",
    )


run_scenario(repeat_interrupted_enrollment)
