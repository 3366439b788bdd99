#!/usr/bin/env python3
"""A laptop that has lost data.db lists its lost write again, also after a corrected migration (R5, P9).

Ana's note loses to Ben's, and both have synced before version 2. Ana then loses her file. Trigger: version 2 has updated
the notes from another table. In the control it has updated another column.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import Fleet, check_equal, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT, note TEXT);
CREATE TABLE setting(id INTEGER PRIMARY KEY, prefix TEXT);
INSERT INTO job VALUES (1, 'boiler', '');
INSERT INTO setting VALUES (1, 'UK: ');
"""


def list_values(fleet: Fleet) -> set[object]:
    return {entry["value"] for entry in json.loads(fleet.run_command("review", "ana", "--json").stdout)["entries"]}


def lose_file_after_migration(fleet: Fleet, is_control: bool) -> None:
    column = "title" if is_control else "note"
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET note = 'gas leak'")
    fleet.execute_sql("ben", "UPDATE job SET note = 'all fine'")
    fleet.sync_all()
    for site in fleet.devices:
        wait_for_corrections(fleet, site)
    fleet.publish_migration(f"UPDATE job SET {column} = (SELECT prefix FROM setting) || {column};")
    fleet.sync_all()
    check_equal(list_values(fleet), {"gas leak"}, "Ana's listed values before the loss")
    for path in (fleet.root / "ana").glob("data.db*"):
        path.unlink()
    fleet.sync_all()
    check_true(
        "gas leak" in list_values(fleet) or fleet.get_status("ana")["unknown_conflicts"] is not None,
        "Ana lists neither her lost note nor a period of unknown conflicts",
    )


run_scenario(lose_file_after_migration)
