#!/usr/bin/env python3
"""While a depot merges a backlog in one long pass, it sends its own edits and shows a laptop's small transactions.

An index with a slow expression makes the pass long. The control has no such index.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.sync_processes import start_command, start_watch

ROW_COUNT = 4_500
OPTIONS = " -Dsyncline.merge.onePass=true -Dsyncline.merge.minLongEditCount=4000"


def has_row(fleet: Fleet, site: str, table: str, row_id: int) -> bool:
    return fleet.query_rows(site, f"SELECT count(*) FROM {table} WHERE id = {row_id}") == [(1,)]


def edit_during_pass(fleet: Fleet, is_control: bool) -> None:
    fleet.uses_barrier = False
    fleet.environment = {**os.environ, "JAVA_OPTS": os.environ.get("JAVA_OPTS", "") + OPTIONS}
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INT); INSERT INTO job VALUES (0, 'new', 0)"
    )
    fleet.add_devices("ana", "ben")
    if not is_control:
        expression = "state || id"
        for replacement in ["a" * 70] * 3 + ["b"]:
            expression = f"replace({expression}, 'a', '{replacement}')"
        fleet.execute_sql("hq", f"CREATE INDEX local_slow ON job(length({expression}))")
    start_watch(fleet, "ben")
    fleet.execute_sql("ben", "INSERT INTO job VALUES (-2, 'ben', 0)")
    wait_until(lambda: has_row(fleet, "hq", "job", -2), "the watcher's first edit")
    fleet.execute_sql(
        "ana",
        f"""BEGIN; UPDATE job SET hours = 7 WHERE id = 0;
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROW_COUNT}) INSERT INTO job SELECT i, 'ana', 1 FROM n;
        COMMIT""",
    )
    start_command(fleet, "ana_sync", "sync", "ana")
    wait_until((fleet.root / "hq/backlog.lock").exists, "the start of the pass")

    fleet.execute_sql("hq", "INSERT INTO job VALUES (-3, 'hq', 0); UPDATE job SET state = 'done' WHERE id = 0")
    fleet.execute_sql("ben", "INSERT INTO job VALUES (-4, 'ben', 0)")
    wait_until(lambda: has_row(fleet, "ben", "job", -3) and has_row(fleet, "hq", "job", -4), "the small edits", 300)
    if not is_control:
        check_equal(has_row(fleet, "hq", "job", ROW_COUNT), False, "the pass had ended before the small edits showed")

    wait_until(lambda: has_row(fleet, "hq", "job", ROW_COUNT), "the end of the pass", 300)
    check_equal(fleet.get_status("hq")["merge_writer"], "page", "the writer of the backlog")
    check_equal(fleet.query_rows("hq", "SELECT state, hours FROM job WHERE id = 0"), [("done", 7)], "the shared row")
    for site in ("hq", "ben"):
        check_equal(fleet.query_rows(site, "SELECT count(*) FROM job"), [(ROW_COUNT + 4,)], f"the rows of {site}")


run_scenario(edit_during_pass)
