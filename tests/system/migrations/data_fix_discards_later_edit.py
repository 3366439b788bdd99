#!/usr/bin/env python3
"""B1, P9: an edit made after a migration's one-time UPDATE either shows or is listed for its author."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario


def edit_price_after_data_fix(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE part(id INTEGER PRIMARY KEY, price INT); INSERT INTO part VALUES (1, 100), (2, 100);"
    )
    fleet.add_devices("a", "b")
    fleet.publish_migration(f"UPDATE part SET price = 120 WHERE id = {2 if is_control else 1};")
    fleet.sync_device("b")
    fleet.execute_sql("b", "UPDATE part SET price = 130 WHERE id = 1")
    fleet.sync_device("b")
    fleet.execute_sql("a", "UPDATE part SET price = 150 WHERE id = 1")  # The latest write, on version 1.
    fleet.sync_all()

    ((price,),) = fleet.query_rows("a", "SELECT price FROM part WHERE id = 1")
    status = fleet.get_status("a")
    counts = {name: status[name] for name in ("conflict_count", "dropped_value_count", "quarantined_edit_count")}
    writes = json.loads(fleet.run_command("history", "hq", "part", 1, "--json").stdout)["writes"]
    check_true(
        price == 150 or any(counts.values()),
        f"a wrote 150 last, but price={price} and a lists {counts}; history: "
        f"{[(write['site'], write['value'], write['outcome']) for write in writes]}",
    )
    check_true(price == 150 or fleet.get_status("hq")["dropped_value_count"] == 1, "hq does not list the write of 150")
    outcomes = [write["outcome"] for write in writes if write["value"] == 150]
    check_true(outcomes == ["current" if price == 150 else "dropped"], f"price={price}, but outcomes={outcomes}")


run_scenario(edit_price_after_data_fix)
