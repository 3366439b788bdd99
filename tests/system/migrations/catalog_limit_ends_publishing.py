#!/usr/bin/env python3
"""SCHEMA-2, SCHEMA-12: accepted migrations must not make headquarters refuse every later migration."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA = """
CREATE TABLE part(sku TEXT PRIMARY KEY, cents INTEGER);
CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT);
INSERT INTO part VALUES ('PART-000001', 1);
"""
WEEK_COUNT = 20
PRICE_COUNT = 2000


def format_price_list(week: int, price_count: int, is_control: bool) -> str:
    """The control's subquery makes the UPDATE run at headquarters, so the catalog does not store it."""
    cases = " ".join(f"WHEN 'PART-{index:06}' THEN {1000 + week + index}" for index in range(price_count))
    condition = " WHERE sku IN (SELECT sku FROM part)" if is_control else ""
    return f"UPDATE part SET cents = CASE sku {cases} ELSE cents END{condition};"


def try_publish(fleet: Fleet, sql: str) -> str:
    """Return the refusal, or an empty string if `sql` was published."""
    file = fleet.root / f"migrations/V{fleet.schema_version + 1}__change.sql"
    file.write_text(sql)
    result = fleet.run_command("migrate", HEADQUARTERS, file.parent, "--yes", expected_code=None)
    file.unlink()
    fleet.schema_version += result.returncode == 0
    return result.stderr if result.returncode else ""


def run_weekly_price_lists(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    price_count = PRICE_COUNT
    while fleet.schema_version <= WEEK_COUNT + (0 if is_control else 20) and price_count:
        if try_publish(fleet, format_price_list(fleet.schema_version, price_count, is_control)):
            price_count //= 2  # The refusal advises splitting the file.
    statements = [
        "DROP TABLE part",
        "ALTER TABLE job ADD customer_purchase_order_number TEXT",
        "CREATE TABLE invoice(id INTEGER PRIMARY KEY, job_id INTEGER, cents INTEGER, issued_at TEXT)",
    ]
    refusals = {sql: refusal for sql in statements if (refusal := try_publish(fleet, sql))}
    check_true(not refusals, f"refused at schema_version={fleet.schema_version}: {refusals}")


run_scenario(run_weekly_price_lists)
