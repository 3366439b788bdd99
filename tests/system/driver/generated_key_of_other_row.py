#!/usr/bin/env python3
"""CLIENT-3: getGeneratedKeys() follows prepareStatement(sql). It must return the written row's primary key, or no
row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import run_java

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO job VALUES (1, 'new');
CREATE TABLE part(code TEXT PRIMARY KEY);
"""
EXPECTED_KEYS = {"insert": "[2]", "upsert": "[1]", "text_key": "[P-1]"}


def read_generated_keys(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    output = run_java("ReadGeneratedKeys", fleet.root / "a", is_control)
    returned_keys = {name: keys for name, keys in output.items() if keys != "[]"}
    check_equal(returned_keys, {name: EXPECTED_KEYS[name] for name in returned_keys}, "generated keys")


run_scenario(read_generated_keys)
