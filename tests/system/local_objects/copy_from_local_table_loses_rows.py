#!/usr/bin/env python3
"""SCHEMA-3, SCHEMA-5: a file that moves a local table's rows into a replicated table keeps a laptop's rows, or is
refused."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario

# The refusal of "ALTER TABLE local_draft RENAME TO draft" advises this copy.
MIGRATION = """
CREATE TABLE draft(id INTEGER PRIMARY KEY, body TEXT);
INSERT INTO draft(body) SELECT body FROM local_draft;
"""
DROP_SQL = "DROP TABLE local_draft;"


def replicate_local_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    fleet.publish_migration("CREATE TABLE local_draft(id INTEGER PRIMARY KEY, body TEXT);")
    fleet.add_devices("a")
    fleet.execute_sql("hq" if is_control else "a", "INSERT INTO local_draft(body) VALUES ('quote')")
    fleet.sync_all()
    (fleet.root / "migrations/V3__share_drafts.sql").write_text(MIGRATION if is_control else MIGRATION + DROP_SQL)
    result = fleet.run_command(
        "migrate", "hq", fleet.root / "migrations", "--yes", expected_code=0 if is_control else None
    )
    fleet.sync_all()
    rows = fleet.query_rows("a", f"SELECT body FROM {'draft' if result.returncode == 0 else 'local_draft'}")
    check_true(
        rows == [("quote",)] or fleet.get_status("a")["dropped_value_count"] > 0,
        f"a's draft is gone and unlisted: rows={rows}; plan: {result.stdout}",
    )


run_scenario(replicate_local_table)
