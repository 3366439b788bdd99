#!/usr/bin/env python3
"""R6, M2, P6: the replay of an exported key change leaves one row, as a merge and 0.4.0 do.

Trigger: the office updates the invoice after the laptop has changed its key. In the control it does so before.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.recovery import run_sql_file

SCHEMA_SQL = """
CREATE TABLE invoice(region TEXT, number INTEGER, amount INTEGER, note TEXT, PRIMARY KEY(region, number));
INSERT INTO invoice VALUES ('north', 1, 500, NULL);
"""


def replay_key_change(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    edits = [("laptop", "UPDATE invoice SET region = 'south'"), (HEADQUARTERS, "UPDATE invoice SET note = 'called'")]
    for site, sql in reversed(edits) if is_control else edits:
        fleet.execute_sql(site, sql)
    script_file = fleet.root / "unsent.sql"
    fleet.run_command("export", "laptop", script_file)
    result = run_sql_file(fleet, HEADQUARTERS, script_file)
    result.check_returncode()
    check_equal(
        fleet.query_rows(HEADQUARTERS, "SELECT count(*), sum(amount) FROM invoice"),
        [(1, 500)],
        f"the count and total of invoices, with stderr={result.stderr!r}",
    )


run_scenario(replay_key_change)
