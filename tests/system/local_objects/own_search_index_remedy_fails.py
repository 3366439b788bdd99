#!/usr/bin/env python3
"""S5: the statement that `sync` prints for a site's own table of a published name lets the site migrate.

Trigger: the table is the manual's full-text index, which the site created before headquarters published it.
In the control the site has an ordinary table of that name.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.sample_schemas import FULL_TEXT_MIGRATION


def follow_printed_remedy(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT);")
    fleet.add_devices("a")
    fleet.execute_sql("a", "CREATE TABLE local_search(notes TEXT)" if is_control else FULL_TEXT_MIGRATION)
    fleet.publish_migration(FULL_TEXT_MIGRATION)
    warning = fleet.run_command("sync", "a", expected_code=None).stderr
    for sql in re.findall("run `([^`]+)` with `syncline sql`", warning):
        result = fleet.run_command("sql", "a", sql, expected_code=None)
        check_equal(result.returncode, 0, f"the exit code of {sql} ({result.stderr})")
    fleet.run_command("sync", "a", expected_code=None)
    check_equal(fleet.get_status("a")["schema_version"], 2, "a: the schema version")


run_scenario(follow_printed_remedy)
