#!/usr/bin/env python3
"""I1, R6: `export` and `syncline sql` repeat a text of nearly the largest size, with the default heap.

Trigger: it consists of quotes, which SQL doubles, and of one character outside Latin-1, for which Java needs two bytes
per character. The control's text is short.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario
from support.recovery import run_sql_file


def replay_large_text(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT);")
    fleet.add_devices("old", "new")
    body = "'" * (100 if is_control else 33_400_000) + ";€"
    with fleet.open_database("old") as connection:
        connection.execute("INSERT INTO note VALUES (1, ?)", (body,))
    script_file = fleet.root / "export.sql"
    result = fleet.run_command("export", "old", script_file, expected_code=None)
    check_equal(result.returncode, 0, f"exit code of export ({result.stderr[-400:]})")
    result = run_sql_file(fleet, "new", script_file)
    check_equal(result.returncode, 0, f"exit code of sql ({result.stderr[-400:]})")
    check_true(fleet.query_rows("new", "SELECT body FROM note") == [(body,)], "site=new has another text")


run_scenario(replay_large_text)
