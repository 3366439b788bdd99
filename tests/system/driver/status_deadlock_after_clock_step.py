#!/usr/bin/env python3
"""CLIENT-8: the wall clock steps by two minutes during a transaction. getStatus() must return before its commit."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_skewed_environment, run_scenario
from support.java_clients import get_java_command

TIMEOUT_S = 40


def read_status_in_transaction(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")
    fleet.add_devices("a")
    offset_file = fleet.root / "clock-offset"
    offset_file.write_text("+0")
    environment = get_skewed_environment("") | {
        "FAKETIME_TIMESTAMP_FILE": str(offset_file),
        "FAKETIME_CACHE_DURATION": "1",
    }
    del environment["FAKETIME"]
    command = get_java_command(
        "StatusAfterClockStep", fleet.root / "a", offset_file, "+0" if is_control else "+120", TIMEOUT_S
    )
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True, timeout=110)
    check_equal(result.stdout.strip(), "getStatus=returned", f"after {TIMEOUT_S} s")


run_scenario(read_status_in_transaction)
