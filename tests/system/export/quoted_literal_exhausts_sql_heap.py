#!/usr/bin/env python3
"""I1: `syncline sql` runs a statement whose edit has nearly the largest size, with the default heap.

Trigger: its literal has 67 million characters, of which one is outside Latin-1. The control's literal is short.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_open_promise, check_true, run_scenario
from support.recovery import run_sql_file


def insert_large_literal(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT);")
    quote_count = 100 if is_control else 33_400_000
    script_file = fleet.root / "insert.sql"
    script_file.write_text("INSERT INTO note VALUES (1, '" + "''" * quote_count + ";€');\n", encoding="utf-8")
    result = run_sql_file(fleet, HEADQUARTERS, script_file)
    check_open_promise(result.returncode == 0, f"sql fails with stderr={result.stderr[-400:]}")
    check_true(result.returncode == 0 or "JAVA_OPTS" in result.stderr, f"no remedy in stderr={result.stderr[-400:]}")
    lengths = fleet.query_rows(HEADQUARTERS, "SELECT length(body) FROM note")
    check_equal(lengths, [] if result.returncode else [(quote_count + 2,)], "the stored lengths")


run_scenario(insert_large_literal)
