#!/usr/bin/env python3
"""C1: `violations` lists a local row whose parent a merge has deleted, whatever the collation of its table's key.

Trigger: the local table is WITHOUT ROWID, and its key has the application's own collation. The control uses NOCASE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

LOCAL_SQL = """
CREATE TABLE local_label(name TEXT COLLATE {collation} PRIMARY KEY, meter_id REFERENCES meter) WITHOUT ROWID;
CREATE TABLE local_print(id TEXT PRIMARY KEY, label REFERENCES local_label);
INSERT INTO local_label VALUES ('kept-label', 1), ('orphaned-label', 2);
INSERT INTO local_print VALUES ('kept-print', 'kept-label'), ('orphaned-print', 'absent');
"""


def list_local_orphans(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE meter(id INTEGER PRIMARY KEY); INSERT INTO meter VALUES (1), (2);")
    fleet.add_devices("a")
    with fleet.open_database("a") as connection:
        connection.create_collation("REVERSED", lambda left, right: (left < right) - (left > right))
        connection.executescript(LOCAL_SQL.format(collation="NOCASE" if is_control else "REVERSED"))
    fleet.execute_sql("hq", "DELETE FROM meter WHERE id = 2")
    fleet.sync_all()
    result = fleet.run_command("violations", "a", expected_code=None)
    names = ("kept-label", "orphaned-label", "kept-print", "orphaned-print")
    listed_names = [name for name in names if name in result.stdout]
    check_equal(listed_names, ["orphaned-label", "orphaned-print"], f"the listed rows ({result.stderr})")


run_scenario(list_local_orphans)
