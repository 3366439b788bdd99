#!/usr/bin/env python3
"""B2, O1: no local trigger gives one site other replicated rows; it is refused, or it stops merges (local-objects.md).

Trigger: a local trigger deletes a local row, whose ON DELETE CASCADE fires a trigger that updates a replicated table.
The control declares the foreign key without an action.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT);
CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity INTEGER);
INSERT INTO job VALUES (1, 'pump');
INSERT INTO stock VALUES (1, 10);
"""
LOCAL_SQL = """
CREATE TABLE local_route(job_id INTEGER PRIMARY KEY);
CREATE TABLE local_scan(job_id INTEGER);
CREATE TABLE local_reservation(job_id INTEGER REFERENCES local_route {action});
CREATE TRIGGER local_route_delete AFTER DELETE ON job BEGIN DELETE FROM local_route WHERE job_id = old.id; END;
CREATE TRIGGER local_reserve AFTER INSERT ON local_scan BEGIN INSERT INTO local_reservation VALUES (new.job_id); END;
CREATE TRIGGER local_release AFTER DELETE ON local_reservation BEGIN UPDATE stock SET quantity = quantity + 1; END;
INSERT INTO local_route VALUES (1);
INSERT INTO local_scan VALUES (1);
"""


def merge_delete_with_cascade(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    local_sql = LOCAL_SQL.format(action="" if is_control else "ON DELETE CASCADE")
    result = fleet.run_command("sql", "b", local_sql, expected_code=None)
    if not is_control and "replicated table stock" in result.stderr:
        return
    check_equal(result.returncode, 0, f"the exit code of sql ({result.stderr})")
    fleet.execute_sql("a", "DELETE FROM job")
    results = [fleet.run_command("sync", site, expected_code=None) for site in ("a", "b", "b", "a")]
    query = "SELECT quantity FROM stock"
    check_equal(fleet.query_rows("b", query), fleet.query_rows("a", query), f"b: the stock ({results[2].stderr})")


run_scenario(merge_delete_with_cascade)
