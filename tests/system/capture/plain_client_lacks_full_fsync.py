#!/usr/bin/env python3
"""B1: a plain client's commit survives a power loss, which on macOS needs SQLite's setting `fullfsync`.

Linux has no such flush and so cannot show the loss. The script shows its cause: the setting is off when a client with
`synchronous = FULL` commits an edit. The control sets it, as the application guide says.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario


def commit_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    with fleet.open_database(HEADQUARTERS) as connection:
        connection.execute("PRAGMA synchronous = FULL")
        if is_control:
            connection.execute("PRAGMA fullfsync = ON")
        connection.execute("INSERT INTO job VALUES (1)")
        check_equal(connection.execute("PRAGMA fullfsync").fetchall(), [(1,)], "fullfsync of the committed edit")


run_scenario(commit_edit)
