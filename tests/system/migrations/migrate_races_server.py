#!/usr/bin/env python3
"""P2, SCHEMA-5, SCHEMA-6, OPS-1: one file backfills a column in two large tables, and `migrate` runs beside an idle `serve`.

There is no fault, and no edit or sync during `migrate`. An offline laptop's edits must then give SQLite's result at
headquarters and on a laptop that joins later. Depending on timing, totals are wrong or `migrate` fails.
The control stops the server during `migrate`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, SetupError, check_true, run_scenario
from support.large_data import format_series

TABLE_NAMES = ["invoice_line", "quote_line"]
ROW_COUNT = 400_000


def backfill_two_tables(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "".join(
            f"""CREATE TABLE {name}(id INTEGER PRIMARY KEY, quantity INT, price INT);
        {format_series(ROW_COUNT)} INSERT INTO {name} SELECT i, 1, {index} * 100000 + i FROM series;"""
            for index, name in enumerate(TABLE_NAMES)
        )
    )
    fleet.add_devices("a")
    fleet.execute_sql("a", "".join(f"UPDATE {name} SET quantity = 2 WHERE id % 40 = 0;" for name in TABLE_NAMES))
    if is_control:
        fleet.kill_server("hq")
    try:
        fleet.publish_migration(
            "".join(
                f"ALTER TABLE {name} ADD total INT; UPDATE {name} SET total = quantity * price;" for name in TABLE_NAMES
            )
        )
    except SetupError as error:
        raise PromiseViolation(f"valid file V2: {error}") from error
    if is_control:
        fleet.start_server("hq")
    exit_codes = [fleet.run_command("sync", "a", expected_code=None).returncode for _ in range(3)]
    fleet.add_devices("b")
    exit_codes.append(fleet.run_command("sync", "b", expected_code=None).returncode)
    print(f"sync exit_codes={exit_codes}; hq.log: {(fleet.root / 'hq.log').read_text().splitlines()[-1]}")
    for site in ("b", "hq", "a"):
        for name in TABLE_NAMES:
            rows = fleet.query_rows(
                site, f"SELECT * FROM {name} WHERE quantity IS NOT 1 + (id % 40 = 0) OR total IS NOT quantity * price"
            )
            check_true(
                not rows,
                f"{site}: {len(rows)} rows of {name} are wrong; the first (id, quantity, price, total) are {rows[:3]}",
            )


run_scenario(backfill_two_tables)
