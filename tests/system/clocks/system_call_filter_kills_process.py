#!/usr/bin/env python3
"""An application saves after a reboot, although a seccomp filter kills a process that calls adjtimex.

Trigger: the filter of systemd's SystemCallFilter=@system-service. The control has no filter.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, MachineClocks
from support.java_clients import SOURCE_DIRECTORY, get_java_command


def save_under_filter(fleet: Fleet, is_control: bool) -> None:
    filter_program = fleet.root / "deny_clock_calls"
    subprocess.run(["gcc", "-o", filter_program, SOURCE_DIRECTORY / "deny_clock_calls.c"], check=True)
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.sync_device("ana")
    clocks.reboot_machine("ana")
    result = subprocess.run(
        [filter_program] * (not is_control) + get_java_command("SqlClient", fleet.root / "ana"),
        input="UPDATE job SET note = 'saved' WHERE id = 1\n",
        env=clocks.get_environment("ana"),
        capture_output=True,
        text=True,
    )
    check_equal((result.returncode, result.stdout), (0, "ok\n"), f"the application's result ({result.stderr})")


run_scenario(save_under_filter)
