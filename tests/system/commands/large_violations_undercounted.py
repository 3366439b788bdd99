#!/usr/bin/env python3
"""MERGE-8: 'violations' counts every violation, and warns if it lists only some.

Trigger: 14 merged rows violate a CHECK that reads a 7 MB value. In the control the values have 7 kB.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario


ROW_COUNT = 14


def count_large_violations(fleet: Fleet, is_control: bool) -> None:
    keys = ", ".join(f"({key})" for key in range(ROW_COUNT))
    fleet.start_headquarters(
        "CREATE TABLE photo(id INTEGER PRIMARY KEY, url TEXT, content BLOB, CHECK (url IS NULL OR content IS NULL));"
        f"INSERT INTO photo(id) VALUES {keys}"
    )
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "UPDATE photo SET url = 'archived'")
    fleet.execute_sql(HEADQUARTERS, f"UPDATE photo SET content = zeroblob({7_000 if is_control else 7_000_000})")
    fleet.sync_all()
    report = json.loads(fleet.run_command("violations", HEADQUARTERS, "--json").stdout)
    check_equal(report["violation_count"], ROW_COUNT, "violation_count")


run_scenario(count_large_violations)
