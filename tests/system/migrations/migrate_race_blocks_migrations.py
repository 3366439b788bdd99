#!/usr/bin/env python3
"""P7, SCHEMA-2, OPS-1: after a file that backfills eight 1.7 MB tables beside an idle `serve`, later files still apply at headquarters.

There is no fault, edit or other site. The control stops the server first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, SetupError, run_scenario
from support.large_data import format_series

TABLE_NAMES = [f"line_{index}" for index in range(8)]


def backfill_tables_repeatedly(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "".join(
            f"""CREATE TABLE {name}(id INTEGER PRIMARY KEY, quantity INT, price INT, notes TEXT);
        {format_series(10_000)} INSERT INTO {name} SELECT i, 1, {index} * 100000 + i, printf('%150d', i) FROM series;"""
            for index, name in enumerate(TABLE_NAMES)
        )
    )
    if is_control:
        fleet.kill_server("hq")
    for index in range(4):
        try:
            fleet.publish_migration(
                "".join(
                    f"ALTER TABLE {name} ADD total_{index} INT; UPDATE {name} SET total_{index} = quantity * price;"
                    for name in TABLE_NAMES
                )
            )
        except SetupError as error:
            raise PromiseViolation(f"valid file V{fleet.schema_version}: {error}") from error


run_scenario(backfill_tables_repeatedly)
