#!/usr/bin/env python3
"""B9, P7: a laptop on which a migration of 0.2.0 fails catches up after the upgrade and a correcting migration.

The row fails a STRICT generated column and a JSON index. The control's row passes the migration.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, doc TEXT, hours REAL);"
INDEX_SQL = "CREATE INDEX job_city ON job(CASE WHEN json_valid(doc) THEN doc ->> 'site' ->> 'city' END);"
GENERATED_SQL = """
CREATE TABLE new_job(id INTEGER PRIMARY KEY, doc TEXT, hours REAL, total INTEGER AS (hours * 95) STORED) STRICT;
INSERT INTO new_job SELECT id, doc, hours FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def correct_failed_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    document, hours = ('{"site":{"city":"Bergen"}}', 3) if is_control else ('{"site":"Bergen"}', 2.5)
    fleet.execute_sql("a", f"INSERT INTO job VALUES (1, '{document}', {hours})")
    fleet.publish_migration(GENERATED_SQL + INDEX_SQL)
    fleet.run_command("sync", "a", expected_code=0 if is_control else 1)
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.publish_migration("ALTER TABLE job DROP total; DROP INDEX job_city;")
    exit_codes = [fleet.run_command("sync", "a", expected_code=None).returncode for _ in range(3)]
    status = fleet.get_status("a")
    check_equal(
        (exit_codes[-1], status["schema_version"], fleet.query_rows("hq", "SELECT id FROM job")),
        (0, 3, [(1,)]),
        f"sync's exit code, a's schema_version and hq's jobs, with migration_failure={status['migration_failure']!r}",
    )


run_scenario(correct_failed_migration)
