#!/usr/bin/env python3
"""SCHEMA-5: headquarters lists a late edit that a migration missed, also if it gets the edit through `recover`.

Trigger: the edit is 12 days old, so the snapshot's laptop has collected its row clock. In the control it is 5 days old.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, MachineClocks
from fleet import Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT, cents INT); INSERT INTO job VALUES (1, 1, NULL);
CREATE TABLE rate(id INTEGER PRIMARY KEY, cents INT); INSERT INTO rate VALUES (1, 5000);
CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT);
"""


def recover_collected_edit(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    clocks.execute_sql("a", "UPDATE job SET hours = 3")
    fleet.publish_migration("UPDATE job SET cents = hours * (SELECT cents FROM rate);")
    fleet.sync_device("b")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.sync_all()
    clocks.advance_time((5 if is_control else 12) * DAY_S)
    clocks.execute_sql("b", "INSERT INTO note(body) VALUES ('unrelated')")
    fleet.sync_device("b")
    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    fleet.run_command("snapshot", "b", fleet.root / "b.snapshot")
    fleet.run_command("recover", "hq", fleet.root / "b.snapshot")
    fleet.start_server("hq")
    fleet.sync_all()
    rows = fleet.query_rows("hq", "SELECT hours, cents FROM job")
    check_true(
        rows == [(3, 15000)] or "missed_migration" in fleet.run_command("quarantine", "hq").stdout,
        f"hq has (hours, cents) = {rows} and lists no missed_migration",
    )


run_scenario(recover_collected_edit)
