#!/usr/bin/env python3
"""SCHEMA-15, P7: a site can join although an adopted local trigger reads an unreplicated table."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, SetupError, run_scenario

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT);
INSERT INTO job VALUES (1, 'leak');
CREATE TABLE session(user_name TEXT);
INSERT INTO session VALUES ('dispatcher');
CREATE TABLE local_audit(job_id INT, user_name TEXT NOT NULL);
CREATE TRIGGER local_audit_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_audit VALUES (new.id, {user_sql});
END;
"""


def join_adopted_fleet(fleet: Fleet, is_control: bool) -> None:
    (fleet.root / "application").mkdir()
    user_sql = "'dispatcher'" if is_control else "(SELECT user_name FROM session)"
    fleet.execute_sql("application", SCHEMA.format(user_sql=user_sql))
    fleet.run_command("init", "hq", "--from", fleet.root / "application/data.db", "--unreplicated", "session")
    fleet.start_server("hq")
    try:
        fleet.add_devices("a")
    except SetupError as error:
        raise PromiseViolation(str(error)) from error
    fleet.check_all_devices("SELECT * FROM job", [(1, "leak")])


run_scenario(join_adopted_fleet)
