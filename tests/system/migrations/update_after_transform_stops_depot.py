#!/usr/bin/env python3
"""P7, B1: a laptop's bulk UPDATE of a transform's input merges at the depot with the default heap.

The transform also reads a note of 1,500 bytes. In the control it does not.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until

ROW_COUNT = int(os.getenv("ROW_COUNT", "400000"))
SCHEMA_SQL = f"""
CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT, state INT);
WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series LIMIT {ROW_COUNT})
INSERT INTO job SELECT id, printf('%1500s', id), 0 FROM series;
"""


def update_transform_input(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    (fleet.root / "base.db").unlink()
    fleet.add_devices("a")
    operand = "1500" if is_control else "length(note)"
    fleet.publish_migration(f"ALTER TABLE job ADD COLUMN score INT; UPDATE job SET score = state + {operand}")
    fleet.execute_sql("a", "UPDATE job SET state = 1")
    result = fleet.run_command("sync", "a", expected_code=None)
    print("sync exit", result.returncode, result.stderr[-400:])

    def is_merged_or_exited() -> bool:
        last_rows = fleet.query_rows(HEADQUARTERS, f"SELECT state FROM job WHERE id = {ROW_COUNT}")
        return last_rows == [(1,)] or fleet.servers[HEADQUARTERS].poll() is not None

    exit_codes = []
    for _ in range(2):
        wait_until(is_merged_or_exited, "the depot merges or exits", 300)
        if fleet.servers[HEADQUARTERS].poll() is not None:
            exit_codes.append(fleet.servers[HEADQUARTERS].returncode)
            fleet.start_server(HEADQUARTERS)
    print((fleet.root / "hq.log").read_text())
    check_equal(exit_codes, [], "exit codes of the depot and of its restart")
    scores = fleet.query_rows(HEADQUARTERS, "SELECT score, count(*) FROM job GROUP BY score")
    check_equal(scores, [(1501, ROW_COUNT)], "scores at headquarters")


run_scenario(update_transform_input)
