#!/usr/bin/env python3
"""B2: `compare` can examine a differing row whose key exceeds one frame."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario


def compare_large_key(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters("CREATE TABLE document(body TEXT PRIMARY KEY, rendering BLOB)")
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO document VALUES (printf('%.*c', 9000000, 'k'), NULL)")
    fleet.execute_sql("a", f"UPDATE document SET rendering = zeroblob({1 if is_control else 33_000_000})")
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.run_command("sync", "a", expected_code=None)
    result = fleet.run_command("compare", "a", expected_code=None)
    check_equal(
        fleet.query_rows("a", "SELECT count(*) FROM syncline_differences"),
        [(0 if is_control else 1,)],
        f"listed rows ({result.stderr[-150:]})",
    )


run_scenario(compare_large_key)
