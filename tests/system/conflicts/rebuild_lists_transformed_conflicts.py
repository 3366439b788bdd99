#!/usr/bin/env python3
"""P9: a laptop that is unpinned and rebuilt after a depot's revocation lists its lost writes of transformed columns."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import check_rebuilt
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import run_sync
from support.sync_processes import JOB_SQL, try_sync


def rebuild_unpinned_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + "INSERT INTO job VALUES (3, 'new', 30), (4, 'new', 40);")
    fleet.add_depot("north")
    fleet.add_devices("a", "b")
    fleet.run_command("pin", "a", 1)
    fleet.publish_migration(
        "UPDATE job SET state = upper(state); ALTER TABLE job ADD cents INTEGER;"
        "UPDATE job SET cents = price * 100; ALTER TABLE job DROP price;"
    )
    fleet.sync_device("b")
    # At the rebuild, a has sent its writes of jobs 1 and 2, and holds the winners of jobs 1 and 3.
    fleet.execute_sql("a", "UPDATE job SET state = 'a', price = 1 WHERE id <= 2")
    fleet.execute_sql("b", "UPDATE job SET state = 'b', cents = 2 WHERE id = 2")
    fleet.execute_sql("hq", "UPDATE job SET state = 'b', cents = 2 WHERE id = 1; DELETE FROM job WHERE id = 3")
    wait_until(lambda: run_sync(fleet, "a", "north")["quarantined_edit_count"] > 0, "a holds the edits of hq")
    fleet.execute_sql("a", "UPDATE job SET state = 'a', price = 1 WHERE id > 2")
    fleet.execute_sql("b", "UPDATE job SET state = 'b', cents = 2 WHERE id = 4")
    fleet.sync_device("b")
    if not is_control:  # The trigger.
        fleet.kill_server("north")
        fleet.run_command("revoke", "hq", "north")
    fleet.run_command("unpin", "a")
    for _ in range(2):
        try_sync(fleet, "a")
    if not is_control:
        check_rebuilt(fleet, "a")
    check_equal(
        fleet.query_rows("a", "SELECT row_key, count(*) FROM syncline_conflicts GROUP BY 1"),
        [(key, 2) for key in range(1, 5)],
        "conflict counts of a by key",
    )


run_scenario(rebuild_unpinned_laptop)
