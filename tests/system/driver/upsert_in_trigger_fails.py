#!/usr/bin/env python3
"""C3: `ON CONFLICT(column)` works in the driver, also in a TEMP trigger. The control's upsert has no target."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.java_clients import start_application

SCRIPT_SQL = (
    "CREATE TEMP TABLE scan(serial); CREATE TEMP TRIGGER on_scan AFTER INSERT ON scan BEGIN"
    " INSERT INTO part(serial) VALUES (NEW.serial) ON CONFLICT{} DO NOTHING; END"
)


def fire_upsert(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE)")
    with start_application(fleet, HEADQUARTERS) as call_application:
        call_application("connect", "main", "")
        call_application("execute", "main", SCRIPT_SQL.format("" if is_control else "(serial)"))
        call_application("execute", "main", "INSERT INTO scan VALUES ('S1'), ('S1')")
    check_equal(fleet.query_rows(HEADQUARTERS, "SELECT serial FROM part"), [("S1",)], "the trigger's rows")


run_scenario(fire_upsert)
