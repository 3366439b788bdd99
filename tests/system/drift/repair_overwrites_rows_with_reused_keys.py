#!/usr/bin/env python3
"""Where `repair` cannot tell a missed write from a schema change's effect, it exits with 1 (X6, A7).

Trigger: an ORM drops a table and creates it empty, as Sequelize's sync({force: true}) does. The application then
inserts as many rows as the table had, which get the keys 1 and 2 again. In the control, it inserts only one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

TABLE_SQL = "CREATE TABLE customer(id INTEGER PRIMARY KEY AUTOINCREMENT, name VARCHAR(255));"
QUERY = "SELECT * FROM customer WHERE id <= 2"


def recreate_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(TABLE_SQL + "INSERT INTO customer VALUES (1, 'Acme'), (2, 'Bolt');")
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "DROP TABLE IF EXISTS customer;" + TABLE_SQL)
    for name in ["Crane"] if is_control else ["Crane", "Delta"]:
        fleet.execute_sql("ana", f"INSERT INTO customer(name) VALUES ('{name}')")
    result = fleet.run_command("repair", "ana", expected_code=None)
    fleet.sync_all()

    description = f"the old customers at site=ben, after exit code={result.returncode} and {result.stdout!r}"
    check_equal(fleet.query_rows("ben", QUERY), [(1, "Acme"), (2, "Bolt")], description)


run_scenario(recreate_table)
