#!/usr/bin/env python3
"""P3, P7, SCHEMA-12 (K40): a JSON chain inside a json_valid guard must be refused, or apply on every site."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import write_migration

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, doc TEXT);
INSERT INTO job VALUES (1, '{"site":{"city":"Oslo"}}');
"""
MIGRATION = "CREATE INDEX job_city ON job(CASE WHEN json_valid(doc) THEN doc ->> 'site' ->> 'city' END);"


def index_json_chain(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    document = '{"site":{"city":"Bergen"}}' if is_control else '{"site":"Bergen"}'
    fleet.execute_sql("a", f"INSERT INTO job VALUES (2, '{document}')")
    write_migration(fleet, MIGRATION)
    fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)  # A fix may refuse.
    for _ in range(3):
        fleet.run_command("sync", "a", expected_code=None)
    status = fleet.get_status("a")
    check_equal(
        (status["schema_version"], fleet.query_rows("hq", "SELECT id FROM job ORDER BY id")),
        (fleet.get_status("hq")["schema_version"], [(1,), (2,)]),
        f"a's schema_version and hq's rows, with migration_failure={status['migration_failure']!r}",
    )


run_scenario(index_json_chain)
