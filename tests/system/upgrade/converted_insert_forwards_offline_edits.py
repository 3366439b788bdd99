#!/usr/bin/env python3
"""B1, P9: the repair of keys that 0.2.0 sent as numbers keeps each kind of offline edit of those rows.

In the control 0.2.0 sends the keys as text, and the results are the same.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_true, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(number PRIMARY KEY, quantity INTEGER, shelf TEXT);
CREATE TABLE line(id INTEGER PRIMARY KEY, part_number INTEGER REFERENCES part(number));
CREATE INDEX line_part ON line(part_number);
"""


def edit_converted_rows(fleet: Fleet, is_control: bool) -> None:
    def edit_part(site: str, number: int, statement: str) -> None:
        fleet.execute_sql(site, f"{statement} WHERE number + 0 = {number}")

    def sync_sites(sites: str) -> None:
        for site in sites:
            fleet.run_command("sync", site, expected_code=None)

    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b", "c")
    for number in range(1, 6):
        fleet.execute_sql(
            "a",
            f"""PRAGMA foreign_keys = {not is_control}; BEGIN; PRAGMA defer_foreign_keys = ON;
            INSERT INTO line VALUES ({number}, {number}); INSERT INTO part VALUES ('{number}', 1, 'top'); COMMIT;""",
        )
    sync_sites("abc")
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    for number in 1, 2, 4:
        edit_part("b", number, "UPDATE part SET quantity = 20")
    edit_part("b", 3, "DELETE FROM part")
    sync_sites("aaa")
    edit_part("c", 1, "UPDATE part SET shelf = 'bottom'")
    edit_part("c", 2, "UPDATE part SET quantity = 30")
    edit_part("a", 4, "UPDATE part SET quantity = 40")
    sync_sites("cab")
    fleet.sync_all()

    fleet.check_all_devices(
        "SELECT * FROM part ORDER BY 1", [("1", 20, "bottom"), ("2", 30, "top"), ("4", 40, "top"), ("5", 1, "top")]
    )
    lost_keys = fleet.query_rows("b", "SELECT row_key + 0 FROM syncline_conflicts WHERE lost_value = 20")
    check_true({(2,), (4,)} <= set(lost_keys), f"b lists its overwritten values: {lost_keys=}")


run_scenario(edit_converted_rows)
