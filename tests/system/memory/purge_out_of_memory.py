#!/usr/bin/env python3
"""P7, B1: one DELETE of 800,000 old rows from a table with five indexes reaches every site, and stops none.

All settings are the defaults. The control deletes 100,000 rows.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.page_writer import check_server_applies, format_series

ROW_COUNT = 850000


def delete_old_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""
        CREATE TABLE job(id INTEGER PRIMARY KEY, uuid TEXT, customer_uuid TEXT, technician_uuid TEXT, asset_uuid TEXT,
                         state TEXT, created_at TEXT);
        {format_series(ROW_COUNT)}
        INSERT INTO job SELECT i, printf('%036d', i), printf('%036d', i % 5000), printf('%036d', i % 400),
                               printf('%036d', i % 9000), 'closed', datetime(1700000000 + i, 'unixepoch') FROM series;
        CREATE INDEX job_uuid ON job(uuid);
        CREATE INDEX job_customer ON job(customer_uuid, created_at);
        CREATE INDEX job_technician ON job(technician_uuid, state, created_at);
        CREATE INDEX job_asset ON job(asset_uuid);
        CREATE INDEX job_state ON job(state, created_at);"""
    )
    fleet.add_devices("a")
    deleted_count = 100000 if is_control else 800000
    fleet.execute_sql("a", f"DELETE FROM job WHERE id <= {deleted_count}")
    fleet.run_command("sync", "a", expected_code=None)
    check_server_applies(fleet, "SELECT min(id) FROM job", [(deleted_count + 1,)])


run_scenario(delete_old_rows)
