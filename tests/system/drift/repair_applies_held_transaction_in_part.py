#!/usr/bin/env python3
"""A held transaction never shows in part, also after `repair` (B3, P6, N1).

Trigger: a pinned laptop holds Ben's transaction, which writes `job`, `line` and a newer column. A plain client drops
`job` there, and `repair` restores it. In the control the client only adds a column to `job`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.recovery import run_repair

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, total INTEGER);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER, amount INTEGER);
INSERT INTO job VALUES (1, 10);
INSERT INTO line VALUES (1, 1, 10);
"""


def repair_pinned_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.run_command("pin", "ana", 1)
    fleet.publish_migration("ALTER TABLE job ADD note TEXT")
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "BEGIN; UPDATE job SET total = 99, note = 'rush'; UPDATE line SET amount = 99; COMMIT")
    fleet.sync_all()

    fleet.execute_sql("ana", "ALTER TABLE job ADD extra TEXT" if is_control else "DROP TABLE job")
    if run_repair(fleet, "ana", "this site's pin can hold back").returncode != 0:
        return  # A refusal applies nothing.
    fleet.sync_all()

    ((total, amount),) = fleet.query_rows("ana", "SELECT total, amount FROM job, line")
    held_count = fleet.get_status("ana")["quarantined_edit_count"]
    check_true(total == amount, f"site=ana shows total={total} and amount={amount}, with held_count={held_count}")


run_scenario(repair_pinned_laptop)
