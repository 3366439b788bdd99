#!/usr/bin/env python3
"""P7, OPS-7: a laptop merges an edit of a row whose index entry its client computed differently.

By default 0.2.0 created a partial index on round(). With --local the laptop's application creates the index in
a new fleet. The control uses values on which the SQLite versions agree.
Python's sqlite3 module must use SQLite 3.40.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA = """
CREATE TABLE line(id INTEGER PRIMARY KEY, hours REAL, rate REAL, paid REAL, due TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY);
"""


def merge_indexed_row(fleet: Fleet, is_control: bool) -> None:
    index_sql = "ON line(due) WHERE round(hours * rate, 2) <> paid"
    if "--local" in sys.argv:
        fleet.start_headquarters(SCHEMA)
        fleet.add_devices("a")
        fleet.run_command("sql", "a", f"CREATE INDEX local_unpaid {index_sql}")
    else:
        fleet.launcher = get_previous_launcher("0.2.0")
        fleet.start_headquarters(f"{SCHEMA} CREATE INDEX unpaid {index_sql};")
        fleet.add_devices("a")
        fleet.kill_server("hq")
        fleet.launcher = LAUNCHER
        fleet.start_server("hq")
    fleet.sync_device("a")
    hours, due = (2, "2026-02-28") if is_control else (1.5, "2026-02-30")
    fleet.execute_sql("a", f"INSERT INTO line VALUES (1, {hours}, 88.13, 132.2, '{due}')")
    fleet.sync_device("a")
    fleet.run_command("compare", "a")
    fleet.run_command("sql", "hq", "DELETE FROM line")
    fleet.run_command("sql", "hq", "INSERT INTO job VALUES (1)")
    fleet.run_command("sync", "a", expected_code=None)
    fleet.execute_sql("a", "INSERT INTO job VALUES (2)")
    results = [fleet.run_command("sync", "a", expected_code=None) for _ in range(3)]
    check_equal(
        (results[-1].returncode, [fleet.query_rows(site, "SELECT id FROM job") for site in ("hq", "a")]),
        (0, [[(1,), (2,)]] * 2),
        f"sync's exit code and the jobs of hq and a, with stderr={results[-1].stderr[-400:-220]!r}",
    )
    check_equal(fleet.query_rows("a", "SELECT * FROM line"), [], "a's lines")
    check_equal(fleet.query_rows("a", "PRAGMA integrity_check"), [("ok",)], "a's integrity_check")

    # Only the bundled SQLite includes row 2 in the index, and a migration transforms it.
    fleet.execute_sql("a", f"INSERT INTO line VALUES (2, {hours}, 88.13, 132.2, 'march')")
    fleet.publish_migration("UPDATE line SET due = upper(due);")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, due FROM line", [(2, "MARCH")])

    # Only the client includes row 3, so the merged delete leaves an entry that the comparison must remove.
    fleet.execute_sql("a", f"INSERT INTO line VALUES (3, {hours}, 88.13, 132.19, 'april')")
    fleet.sync_all()
    fleet.run_command("sql", "hq", "DELETE FROM line")
    fleet.sync_all()
    fleet.run_command("compare", "a")
    check_equal(fleet.query_rows("a", "PRAGMA integrity_check"), [("ok",)], "a's integrity_check after the comparison")


run_scenario(merge_indexed_row)
