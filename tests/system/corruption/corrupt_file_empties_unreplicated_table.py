#!/usr/bin/env python3
"""OPS-7: a corrupt data.db is replaced. A readable table that --unreplicated made local must keep its rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, run_scenario
from support.recovery import JOB_SQL, corrupt_table, try_sync_all


def replace_file_with_local_rows(fleet: Fleet, is_control: bool) -> None:
    table_name = "local_draft" if is_control else "draft"
    options = [] if is_control else ["--unreplicated", table_name]
    fleet.start_headquarters(JOB_SQL)
    (fleet.root / "migrations/V2__drafts.sql").write_text(
        f"CREATE TABLE {table_name}(name TEXT PRIMARY KEY, body TEXT);"
    )
    fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", *options)
    fleet.add_devices("a")
    fleet.execute_sql("a", f"INSERT INTO {table_name} VALUES ('report', 'only on this laptop')")
    corrupt_table(fleet, "a", "job")
    try_sync_all(fleet)
    fleet.check_all_devices(f"SELECT name, (SELECT count(*) FROM job) FROM {table_name}", [("report", 2)])


run_scenario(replace_file_with_local_rows)
