#!/usr/bin/env python3
"""P9: a write that a restored laptop overwrites without having seen it is listed for its author.

Trigger: the backup has an unsent edit of another column of that row, and only the replaced file had the write.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, LOST_VALUE_SQL, NOTE_SQL, run_sync
from fleet import Fleet, check_equal, run_scenario


def overwrite_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + "ALTER TABLE job ADD state TEXT;")
    fleet.add_devices("laptop", "other")
    fleet.execute_sql("laptop", f"UPDATE job SET state = 'open' WHERE id = {2 if is_control else 1}")
    fleet.run_command("backup", "laptop", fleet.root / "backup")
    fleet.execute_sql("other", "UPDATE job SET note = 'lost' WHERE id = 1")
    run_sync(fleet, "other")
    run_sync(fleet, "laptop")
    fleet.run_command("restore", "laptop", fleet.root / "backup")
    assert fleet.query_rows("laptop", NOTE_SQL) == [("new",)]
    fleet.execute_sql("laptop", "UPDATE job SET note = 'winner' WHERE id = 1")
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("winner",)])
    check_equal(fleet.query_rows("other", LOST_VALUE_SQL), [("lost",)], "conflicts of the other laptop")


run_scenario(overwrite_after_restore)
