#!/usr/bin/env python3
"""S6: a joined laptop has each full-text table of the adopted database, or `init --check` names it.

Trigger: `init --from` adopts the table. In the control a migration creates it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.sync_processes import JOB_SQL

SEARCH_SQL = "CREATE VIRTUAL TABLE local_search USING fts5(state);"


def join_after_adoption(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + ("" if is_control else SEARCH_SQL))
    if is_control:
        fleet.publish_migration(SEARCH_SQL)
    result = fleet.run_command("init", "checked", "--from", fleet.root / "base.db", "--check", expected_code=None)
    fleet.add_devices("a")
    fleet.sync_device("a")
    check_true(
        bool(fleet.query_rows("a", "SELECT 1 FROM sqlite_schema WHERE name = 'local_search'"))
        or "local_search" in result.stdout + result.stderr,
        f"the laptop lacks local_search, and init --check says {result.stdout + result.stderr!r}",
    )


run_scenario(join_after_adoption)
