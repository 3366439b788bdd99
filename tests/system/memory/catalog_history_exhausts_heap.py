#!/usr/bin/env python3
"""SCHEMA-2: after weekly files of 100 price updates, a one-line migration must still publish with the default heap."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, SetupError, check_true, run_scenario

SCHEMA = """
CREATE TABLE part(sku TEXT PRIMARY KEY, cents INTEGER);
CREATE TABLE job(id INTEGER PRIMARY KEY);
INSERT INTO part VALUES ('S1', 1);
"""
WEEK_COUNT = 100
STATEMENT_COUNT = 100


def try_publish(fleet: Fleet, scripts: list[str]) -> str:
    """Publish one file per element of `scripts`. Return the error, or an empty string."""
    files = [
        fleet.root / f"migrations/V{fleet.schema_version + 1 + index}__change.sql" for index in range(len(scripts))
    ]
    for file, script in zip(files, scripts):
        file.write_text(script)
    result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    for file in files:
        file.unlink()
    fleet.schema_version = fleet.get_status(HEADQUARTERS)["latest_schema_version"]
    return result.stderr[-300:] if result.returncode else ""


def run_weekly_price_updates(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    script = "".join(
        f"UPDATE part SET cents = {1000 + index} WHERE sku = 'S{index}';\n"
        for index in range(1 if is_control else STATEMENT_COUNT)
    )
    file_count = 40
    while file_count and fleet.schema_version < WEEK_COUNT:
        if error := try_publish(fleet, [script] * min(file_count, WEEK_COUNT - fleet.schema_version)):
            if "out of memory" not in error:
                raise SetupError(error)
            file_count //= 6
    error = try_publish(fleet, ["ALTER TABLE job ADD note TEXT;"])
    check_true(not error, f"ADD COLUMN at schema_version={fleet.schema_version}: {error}")


run_scenario(run_weekly_price_updates)
