#!/usr/bin/env python3
"""P7, SCHEMA-11: a DROP COLUMN stops no site, although twelve of the table's rows hold a 25 MB attachment.

The control's attachments have 1 MB.
The result depends on the page writer's thread count, so the machine needs eight cores.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.page_writer import format_series


def change_large_rows(fleet: Fleet, is_control: bool) -> None:
    byte_count = 1000000 if is_control else 25000000
    fleet.start_headquarters(
        f"""
        CREATE TABLE attachment(id INTEGER PRIMARY KEY, is_archived INT, caption TEXT, content BLOB);
        {format_series(24000)}
        INSERT INTO attachment SELECT i, 0, '', zeroblob(iif(i % 2000 = 7, {byte_count}, 1900)) FROM series;"""
    )
    fleet.add_devices("a")
    fleet.publish_migration("ALTER TABLE attachment DROP COLUMN caption;")
    problems = []
    fleet.run_command("sync", "a", expected_code=None)
    if (exit_code := fleet.servers[HEADQUARTERS].poll()) is not None:
        problems.append(f"serve: exit {exit_code}: {(fleet.root / 'hq.log').read_text().splitlines()[-1]}")
        fleet.start_server(HEADQUARTERS)
    for _ in range(2):
        result = fleet.run_command("sync", "a", expected_code=None)
        if result.returncode != 0:
            problems.append(f"sync: exit {result.returncode}: {result.stderr[-200:]}")
    check_equal(problems, [], "failures after the migration")
    for site in (HEADQUARTERS, "a"):
        check_equal(fleet.get_status(site)["schema_version"], 2, f"schema version of {site}")
        check_equal(
            fleet.query_rows(site, "SELECT count(*), sum(length(content)) FROM attachment"),
            [(24000, 12 * byte_count + 23988 * 1900)],
            f"rows of {site}",
        )


run_scenario(change_large_rows)
