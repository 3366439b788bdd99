#!/usr/bin/env python3
"""R6, C1: a script whose statements are all valid is applied, although one of its values loses to a later write.

Trigger: the laptop moves a visit to an earlier time, and the office then delays its start. The replay combines the
office's start with the laptop's end, which fails the CHECK. In the control the office writes another column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.recovery import run_sql_file

SCHEMA_SQL = """
CREATE TABLE visit(id INTEGER PRIMARY KEY, start_hour INTEGER, end_hour INTEGER, note, CHECK (start_hour < end_hour));
INSERT INTO visit VALUES (1, 13, 16, NULL);
"""


def replay_with_later_start(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "UPDATE visit SET start_hour = 8, end_hour = 10")
    fleet.execute_sql("laptop", "INSERT INTO visit VALUES (2, 10, 12, 'unrelated')")
    fleet.execute_sql(HEADQUARTERS, f"UPDATE visit SET {'note' if is_control else 'start_hour'} = 14")
    script_file = fleet.root / "unsent.sql"
    fleet.run_command("export", "laptop", script_file)
    result = run_sql_file(fleet, HEADQUARTERS, script_file)
    rows = fleet.query_rows(HEADQUARTERS, "SELECT note FROM visit WHERE id = 2")
    check_equal(rows, [("unrelated",)], f"the laptop's new visit, with stderr={result.stderr!r}")


run_scenario(replay_with_later_start)
