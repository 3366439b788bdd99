#!/usr/bin/env python3
"""A new row does not get the children that a correction has deleted with an earlier row of its key (P12).

Version 2 deletes the cancelled bookings and their charges. Ana's late edit cancels the booking of room 1, and every site
applies the correction. Trigger: Ana then books room 1 again. Ben's late edit of another booking makes headquarters run
the file again.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import query_plain_sqlite, wait_for_corrections
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE booking(room INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE charge(id INTEGER PRIMARY KEY, room INTEGER REFERENCES booking, euros INTEGER);
INSERT INTO booking VALUES (1, 'open'), (2, 'open');
INSERT INTO charge VALUES (1, 1, 500), (2, 2, 80);
"""
PURGE_SQL = """
DELETE FROM charge WHERE room IN (SELECT room FROM booking WHERE state = 'cancelled');
DELETE FROM booking WHERE state = 'cancelled';
"""
CANCEL_SQL = "UPDATE booking SET state = 'cancelled' WHERE room = 1;"
PAY_SQL = "UPDATE booking SET state = 'paid' WHERE room = 2;"
CHARGE_QUERY = "SELECT room, euros FROM charge ORDER BY id"


def book_room_again(fleet: Fleet, is_control: bool) -> None:
    insert_sql = f"INSERT INTO booking VALUES ({3 if is_control else 1}, 'new');"
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", CANCEL_SQL)
    fleet.execute_sql("ben", PAY_SQL)
    fleet.publish_migration(PURGE_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_device("ana")
    fleet.execute_sql("ana", insert_sql)
    for site in "ana", "ben":
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    fleet.sync_all()
    expected_rows = query_plain_sqlite([SCHEMA_SQL, CANCEL_SQL, PAY_SQL, PURGE_SQL, insert_sql], CHARGE_QUERY)
    fleet.check_all_devices(CHARGE_QUERY, expected_rows)


run_scenario(book_room_again)
