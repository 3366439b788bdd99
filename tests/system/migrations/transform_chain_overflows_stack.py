#!/usr/bin/env python3
"""P7, SCHEMA-6: a late edit must pass through any number of versions that each update one column 100 times."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import write_migration

SCHEMA = """
CREATE TABLE part(sku TEXT PRIMARY KEY, cents INTEGER);
CREATE TABLE invoice(id INTEGER PRIMARY KEY);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200) INSERT INTO part SELECT 'S' || i, i FROM n;
"""
FILE_COUNT = 40
STATEMENT_COUNT = 100
QUERY = "SELECT cents, (SELECT count(*) FROM invoice) FROM part WHERE sku = 'S200'"


def publish_price_lists(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("late", "other")
    for file_index in range(FILE_COUNT):
        write_migration(
            fleet,
            "".join(
                f"UPDATE part SET cents = {file_index * 100 + index} WHERE sku = 'S{index + 1}';\n"
                for index in range(1 if is_control else STATEMENT_COUNT)
            ),
        )
        if file_index % 10 == 9:
            fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes")
    fleet.sync_device("other")
    fleet.execute_sql("late", "UPDATE part SET cents = 999 WHERE sku = 'S200'")
    fleet.execute_sql("other", "INSERT INTO invoice VALUES (1)")
    results = [fleet.run_command("sync", site, expected_code=None) for site in ("late", "other") * 2]
    errors = {line[:120] for result in results for line in result.stderr.splitlines() if line.startswith("error")}
    check_equal(
        (
            [result.returncode for result in results],
            [fleet.query_rows(site, QUERY) for site in ("hq", "late", "other")],
        ),
        ([0] * 4, [[(999, 1)]] * 3),
        f"sync exit codes and rows, with errors={errors} and serve_exit_code={fleet.servers['hq'].poll()}",
    )


run_scenario(publish_price_lists)
