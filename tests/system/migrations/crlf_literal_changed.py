#!/usr/bin/env python3
"""SCHEMA-5: a CRLF inside a migration's string literal is kept, as by sqlite3_exec.

The file's UPDATE selects the rows that have the literal's value. The control writes the line ending as char(13, 10).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.large_data import try_publish_migration


def match_crlf_literal(fleet: Fleet, is_control: bool) -> None:
    literal = "'Dear customer,' || char(13, 10) || 'Thanks'" if is_control else "'Dear customer,\r\nThanks'"
    fleet.start_headquarters(
        f"""CREATE TABLE template(id INTEGER PRIMARY KEY, body TEXT, is_default INT);
        INSERT INTO template VALUES (1, {literal}, 0)"""
    )
    fleet.add_devices("a")
    if try_publish_migration(
        fleet,
        f"UPDATE template SET is_default = 1 WHERE body = {literal};\r\nINSERT INTO template VALUES (2, {literal}, 1);\r\n",
    ):
        fleet.sync_all()
        fleet.check_all_devices("SELECT body, is_default FROM template", [("Dear customer,\r\nThanks", 1)] * 2)


run_scenario(match_crlf_literal)
