#!/usr/bin/env python3
"""A due date that a user has entered is listed if it loses, also if a trigger gives that column a default (P9, R1).

Ana and Ben each set the due date of one invoice offline. Trigger: the schema has an UPDATE trigger that sets the date to
30 days from now when an invoice is sent. Neither edit fires it. In the control it counts from the date of issue.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE invoice(id INTEGER PRIMARY KEY, state TEXT, issue_date TEXT, due_date TEXT);
INSERT INTO invoice VALUES (1, 'sent', '2027-01-01', '2027-01-31');
CREATE TRIGGER set_due_date AFTER UPDATE OF state ON invoice WHEN new.state = 'sent' BEGIN
  UPDATE invoice SET due_date = date({start}, '+30 days') WHERE id = new.id;
END;
"""


def overwrite_due_date(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL.format(start="new.issue_date" if is_control else "'now'"))
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE invoice SET due_date = '2027-06-30'")
    fleet.execute_sql("ben", "UPDATE invoice SET due_date = '2027-02-15'")
    fleet.sync_all()
    fleet.check_all_devices("SELECT due_date FROM invoice", [("2027-02-15",)])
    conflicts = fleet.query_rows("ana", "SELECT column_name, lost_value, kind FROM syncline_conflicts")
    check_equal(conflicts, [("due_date", "2027-06-30", "overwritten")], "Ana's conflicts")


run_scenario(overwrite_due_date)
