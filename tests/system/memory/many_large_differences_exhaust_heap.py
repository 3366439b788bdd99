#!/usr/bin/env python3
"""OPS-9, P7: the comparison repairs or lists differing rows with the default heap.

Trigger: 75 values of 7 MB were written at headquarters with triggers disabled. A laptop, or with SITE_ROLE=depot a serving
depot, compares its rows with them. In the control the values have 7 kB.
"""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_true, get_free_address, run_scenario
from support.recovery import stop_server


ROW_COUNT = 75
SITE_ROLE = os.getenv("SITE_ROLE", "device")


def compare_large_differences(fleet: Fleet, is_control: bool) -> None:
    keys = ", ".join(f"({key})" for key in range(ROW_COUNT))
    fleet.start_headquarters(
        f"CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB); INSERT INTO photo(id) VALUES {keys}"
    )
    fleet.join_site("peer", SITE_ROLE)
    stop_server(fleet, HEADQUARTERS)
    sql = f"UPDATE photo SET content = zeroblob({7_000 if is_control else 7_000_000})"
    command = ["sqlite3", "-bail", "-cmd", ".dbconfig enable_trigger off", fleet.root / "hq/data.db", sql]
    subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, check=True)
    fleet.start_server(HEADQUARTERS)
    if SITE_ROLE == "depot":
        fleet.addresses["peer"] = get_free_address()
        fleet.start_server("peer")
        with contextlib.suppress(subprocess.TimeoutExpired):
            fleet.servers["peer"].wait(75)
        output = (fleet.root / "peer.log").read_text()
    else:
        output = "".join(fleet.run_command("compare", "peer", expected_code=None).stderr for _ in range(2))
    check_true("heap space" not in output, f"output of peer: {output[-2000:]}")


run_scenario(compare_large_differences)
