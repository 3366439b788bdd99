#!/usr/bin/env python3
"""CLIENT-4, P7: a local trigger that writes a replicated table is given to syncline sql. It must be refused, or sync
must go on."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def create_local_trigger(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT)")
    fleet.add_devices("a", "b")
    target = "local_job" if is_control else "job"
    fleet.run_command(
        "sql",
        "a",
        f"""CREATE TABLE local_job(id INTEGER PRIMARY KEY, note TEXT);
        CREATE TRIGGER local_mark AFTER UPDATE OF state ON job BEGIN UPDATE {target} SET note = 'seen' WHERE id = NEW.id; END""",
        expected_code=None,
    )
    fleet.execute_sql("b", "INSERT INTO job VALUES (1, 'new', NULL)")
    fleet.sync_device("b")
    result = fleet.run_command("sync", "a", expected_code=None)
    check_equal(
        (result.returncode, fleet.query_rows("a", "SELECT id FROM job")), (0, [(1,)]), f"sync ({result.stderr[-250:]})"
    )


run_scenario(create_local_trigger)
