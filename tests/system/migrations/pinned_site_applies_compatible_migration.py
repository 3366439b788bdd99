#!/usr/bin/env python3
"""A pinned laptop keeps receiving jobs after ADD COLUMN, and its INSERT OR REPLACE keeps the added column.

The plan names the laptop until the file has the pragma. The control does not pin the laptop.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario, wait_until

MIGRATION_SQL = "ALTER TABLE job ADD priority INTEGER;"
PRAGMA = "PRAGMA syncline_compatible_from = 1"


def plan_migration(fleet: Fleet, sql: str) -> tuple[list[str], str]:
    """Return the sites that `sql` would block, and the text of its plan."""
    path = fleet.root / "migrations/V2__planned.sql"
    path.write_text(sql)
    result = fleet.run_command("migrate", HEADQUARTERS, path.parent, "--dry-run", "--json")
    path.unlink()
    return json.loads(result.stdout)["fleet"]["blocked_sites"], result.stderr


def add_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")
    fleet.add_devices("laptop")
    if not is_control:
        fleet.run_command("pin", "laptop", "1")
        fleet.sync_device("laptop")
        wait_until(lambda: plan_migration(fleet, MIGRATION_SQL)[0] == ["laptop"], "the plan names the laptop", 600)
        check_true(PRAGMA in plan_migration(fleet, MIGRATION_SQL)[1], "the plan offers the pragma")
    check_equal(plan_migration(fleet, MIGRATION_SQL + PRAGMA)[0], [], "the blocked sites with the pragma")

    fleet.publish_migration(MIGRATION_SQL + PRAGMA)
    fleet.execute_sql(HEADQUARTERS, "INSERT INTO job VALUES (1, 'new', 5)")

    def has_job(site: str, expected_row: tuple[object, ...]) -> bool:
        fleet.sync_device("laptop")
        return fleet.query_rows(site, "SELECT * FROM job") == [expected_row]

    wait_until(lambda: has_job("laptop", (1, "new", 5)), "the laptop has the job")
    (fleet.root / "laptop/data.db").unlink()
    wait_until(lambda: has_job("laptop", (1, "new", 5)), "the emptied laptop has the job")
    check_equal(fleet.get_status("laptop")["application_version"], None if is_control else 1, "application_version")
    fleet.execute_sql("laptop", "INSERT OR REPLACE INTO job(id, state) VALUES (1, 'done')")
    fleet.run_command("export", "laptop", fleet.root / "unsent.sql")
    check_true(is_control or "NULL" not in (fleet.root / "unsent.sql").read_text(), "the export keeps the priority")
    wait_until(
        lambda: has_job(HEADQUARTERS, (1, "done", None if is_control else 5)),
        "headquarters has the edit and the priority",
    )
    if not is_control:
        fleet.run_command("pin", "laptop", "1")


run_scenario(add_column)
