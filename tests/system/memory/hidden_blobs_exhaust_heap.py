#!/usr/bin/env python3
"""P7, SCHEMA-11: migrations whose conditions read a large column must not exhaust the heap of any site."""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.migrations import write_migration

SCHEMA = """
CREATE TABLE attachment(id INTEGER PRIMARY KEY, state TEXT, name TEXT, content BLOB);
INSERT INTO attachment VALUES (1, 'new', 'a.pdf', randomblob(20000000)), (2, 'new', 'b.pdf', randomblob(20000000));
"""
MIGRATION_COUNT = 4


def read_large_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    for index in range(MIGRATION_COUNT):
        write_migration(
            fleet,
            f"UPDATE attachment SET state = 'missing {index}' " f"WHERE {'name' if is_control else 'content'} IS NULL;",
        )
        if fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None).returncode != 0:
            break  # A refusal keeps the promise if the fleet goes on syncing.
    fleet.execute_sql("a", "UPDATE attachment SET state = 'checked'")
    serve_exit_codes, sync_exit_codes, errors = [], [], set()
    for _ in range(3):
        if fleet.servers["hq"].poll() is not None:
            serve_exit_codes.append(fleet.servers["hq"].returncode)
            fleet.kill_server("hq")
            with contextlib.suppress(SetupError):
                fleet.start_server("hq")
        result = fleet.run_command("sync", "a", expected_code=None)
        sync_exit_codes.append(result.returncode)
        errors |= {line[:80] for line in (result.stdout + result.stderr).splitlines() if "error" in line.lower()}
    check_equal(
        (serve_exit_codes, sync_exit_codes, fleet.query_rows("hq", "SELECT state FROM attachment")),
        ([], [0, 0, 0], [("checked",), ("checked",)]),
        f"exit codes of serve and of sync, and hq's rows, with errors={errors}",
    )


run_scenario(read_large_column)
