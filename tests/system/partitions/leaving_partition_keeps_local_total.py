#!/usr/bin/env python3
"""A local trigger sees a DELETE of each row of a partition that the site leaves, so a local total is right (O2, T2).

Trigger: the amounts are REAL values whose sum changes in its last bit when some are subtracted and added again.
In the control they are multiples of 0.25, which are exact.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import start_regional_fleet

MIGRATION_SQL = """
CREATE TABLE invoice(region TEXT NOT NULL, id INTEGER NOT NULL, amount REAL NOT NULL, PRIMARY KEY(region, id));
"""
LOCAL_SQL = """
CREATE TABLE local_total(amount REAL NOT NULL);
INSERT INTO local_total VALUES (0);
CREATE TRIGGER local_total_insert AFTER INSERT ON invoice BEGIN
  UPDATE local_total SET amount = amount + new.amount;
END;
CREATE TRIGGER local_total_delete AFTER DELETE ON invoice BEGIN
  UPDATE local_total SET amount = amount - old.amount;
END;
"""
TOTALS_QUERY = "SELECT (SELECT round(amount, 2) FROM local_total), (SELECT round(sum(amount), 2) FROM invoice)"


def leave_and_regain_partition(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland southland")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.execute_sql("van", LOCAL_SQL)
    with fleet.open_database("van") as connection:
        for index in range(40):
            amount = round(19.75 + index * (7.25 if is_control else 7.99), 2)
            region = "southland" if index % 2 else "northland"
            connection.execute("INSERT INTO invoice VALUES (?, ?, ?)", (region, index, amount))
    fleet.sync_device("van")

    totals = []
    for partitions in ["northland"], ["northland", "southland"]:
        fleet.run_command("subscribe", "hq", "van", *partitions)
        fleet.sync_device("van")
        totals += fleet.query_rows("van", TOTALS_QUERY)
    print("warnings:", fleet.get_status("van")["warnings"])
    check_equal(
        [local_total for local_total, _ in totals],
        [invoice_total for _, invoice_total in totals],
        "local_total after leaving and after regaining southland",
    )


run_scenario(leave_and_regain_partition)
