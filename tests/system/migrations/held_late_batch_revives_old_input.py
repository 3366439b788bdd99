#!/usr/bin/env python3
"""P3, SCHEMA-6, COLLECT-2: a transform reads the latest applied write of each input, also while a late batch is held.

Trigger: a held late batch writes an input that two migrations have transformed, and whose clock the reader has
collected. An edit of the other input then applies.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, MachineClocks, collect_row_clocks, run_sync
from fleet import Fleet, check_true, run_scenario

SCHEMA_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT, price INTEGER, quantity INTEGER);
    INSERT INTO job VALUES (1, 'new', 0, 1), (2, 'new', 0, 1);"""


def recompute_beside_held_batch(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(SCHEMA_SQL)
    clocks.execute_sql("hq", "UPDATE job SET price = 1 WHERE id = 1")
    fleet.publish_migration("UPDATE job SET price = price * 100;")
    clocks.execute_sql("hq", "UPDATE job SET price = 500 WHERE id = 1")
    fleet.add_devices("late", "other", "reader")
    fleet.sync_all()
    assignment = "note = 'late'" if is_control else "price = 700"
    clocks.execute_sql("late", f"UPDATE job SET {assignment} WHERE id = 1; UPDATE job SET note = 'late' WHERE id = 2")
    clocks.advance_time(21 * DAY_S)
    run_sync(fleet, "reader")
    collect_row_clocks(clocks, "reader")
    clocks.execute_sql("other", "UPDATE job SET quantity = 3 WHERE id = 1")
    fleet.run_command("pin", "reader", 3)
    fleet.publish_migration("ALTER TABLE job ADD total INTEGER; UPDATE job SET total = price * quantity;")
    fleet.publish_migration("ALTER TABLE job ADD owner TEXT;")
    clocks.execute_sql("hq", "UPDATE job SET note = 'closed', owner = 'north' WHERE id = 2")
    for site in ("late", "reader", "other", "reader", "reader"):
        run_sync(fleet, site)
    rows = fleet.query_rows("reader", "SELECT price, quantity, total FROM job WHERE id = 1")
    price, quantity, total = rows[0]
    check_true(price in (500, 700) and total == price * quantity, f"reader has {price=}, {quantity=}, {total=}")


run_scenario(recompute_beside_held_batch)
