#!/usr/bin/env python3
"""P9, R1: a write that lost before a migration moved its column is listed for its author.

Ben and then Ana write one phone number, and neither sees the other's. Headquarters has both when it moves that column
to a table of its own. Trigger: Ben receives Ana's write and the migration in one sync. In the control he also syncs
before the publication.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = "CREATE TABLE customer(id INTEGER PRIMARY KEY, phone TEXT); INSERT INTO customer VALUES (1, 'seed');"
MIGRATION_SQL = """
CREATE TABLE phone(customer_id INTEGER PRIMARY KEY REFERENCES customer(id), number TEXT);
INSERT INTO phone SELECT id, phone FROM customer;
ALTER TABLE customer DROP phone;
"""


def lose_write_before_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    for site in "ben", "ana":
        fleet.execute_sql(site, f"UPDATE customer SET phone = '{site}'")
        fleet.sync_device(site)
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, "SELECT phone FROM customer") == [("ana",)], "hq has both writes")
    if is_control:
        fleet.sync_device("ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_all()

    fleet.check_all_devices("SELECT number FROM phone", [("ana",)])
    entries = json.loads(fleet.run_command("review", "ben", "--json").stdout)["entries"]
    check_equal([entry["value"] for entry in entries], ["ben"], "the values in the review of site=ben")


run_scenario(lose_write_before_migration)
