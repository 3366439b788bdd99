#!/usr/bin/env python3
"""MERGE-8: syncline_violation_query must list only rows that break a constraint.

Trigger: a row satisfies a CHECK on json_extract(), and its document is JSONB or JSON5. The control stores strict JSON.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, SetupError, check_equal, run_scenario


def query_violations(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE doc(id INTEGER PRIMARY KEY, body CHECK (json_extract(body, '$.x') > 0))")
    fleet.add_devices("a")
    rows_sql = "(1, json('{x:1}'))" if is_control else "(1, jsonb('{\"x\":1}')), (2, '{x:1}')"
    [(violation_sql,)] = fleet.query_rows("a", "SELECT sql FROM syncline_violation_query")
    with start_application(fleet, "a") as call_application:
        call_application("connect", "c", "")
        if call_application("execute", "c", f"INSERT INTO doc VALUES {rows_sql}").startswith("ERROR"):
            raise SetupError("the INSERT failed")
        check_equal(call_application("execute", "c", violation_sql.replace("\n", " ")), "[]", "violations")


run_scenario(query_violations)
