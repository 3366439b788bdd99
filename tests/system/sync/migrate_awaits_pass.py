#!/usr/bin/env python3
"""A `migrate` that starts during a long pass waits for it, so the migration transforms the backlog's rows.

An index with a slow expression makes the pass long. The control migrates after the pass.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.sync_processes import start_command

ROW_COUNT = 4_500
OPTIONS = " -Dsyncline.merge.onePass=true -Dsyncline.merge.minLongEditCount=4000"


def count_rows(fleet: Fleet, condition: str = "true") -> object:
    return fleet.query_rows("hq", f"SELECT count(*) FROM job WHERE {condition}")[0][0]


def migrate_during_pass(fleet: Fleet, is_control: bool) -> None:
    fleet.uses_barrier = False
    fleet.environment = {**os.environ, "JAVA_OPTS": os.environ.get("JAVA_OPTS", "") + OPTIONS}
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INT)")
    fleet.add_devices("ana")
    if not is_control:
        expression = "state || id"
        for replacement in ["a" * 70] * 3 + ["b"]:
            expression = f"replace({expression}, 'a', '{replacement}')"
        fleet.execute_sql("hq", f"CREATE INDEX local_slow ON job(length({expression}))")
    fleet.execute_sql(
        "ana",
        f"""WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROW_COUNT})
        INSERT INTO job SELECT i, 'ana', 3 FROM n""",
    )
    start_command(fleet, "ana_sync", "sync", "ana")
    wait_until((fleet.root / "hq/backlog.lock").exists, "the start of the pass")
    if is_control:
        wait_until(lambda: count_rows(fleet) == ROW_COUNT, "the end of the pass", 300)
    else:
        check_equal(count_rows(fleet), 0, "the rows before the migration starts")

    fleet.publish_migration("ALTER TABLE job ADD COLUMN minutes INT; UPDATE job SET minutes = hours * 60")

    check_equal(count_rows(fleet, "minutes = 180"), ROW_COUNT, "the transformed rows when migrate has returned")
    check_equal((fleet.root / "hq/backlog.request").exists(), False, "the request file exists")


run_scenario(migrate_during_pass)
