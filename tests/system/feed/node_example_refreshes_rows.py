#!/usr/bin/env python3
"""The Node example shows a laptop's open work orders after each local or merged change.

Trigger: the changes. The control checks only the first rows.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.feeds import run_feed_command

EXAMPLES = Path(__file__).resolve().parents[3] / "examples"


def check_scenario(fleet: Fleet, is_control: bool) -> None:
    schema_sql = (EXAMPLES / "migrations/V1__work_orders.sql").read_text()
    fleet.start_headquarters(schema_sql + "INSERT INTO work_order(id, title) VALUES (1, 'Pump');")
    fleet.add_devices("van", "desk")
    run_feed_command(fleet, "create", "van", "board", "--tables", "work_order")
    board = fleet.servers["board"] = subprocess.Popen(
        ["node", EXAMPLES / "job-board-node/job-board.mjs", fleet.root / "van"],
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
        env=os.environ | {"SYNCLINE": str(fleet.launcher)},
    )
    lines = (line.rstrip() for line in board.stdout)
    check_equal(next(lines), "1 open: Pump", "the first board")
    if not is_control:
        fleet.execute_sql("van", "INSERT INTO work_order(title) VALUES ('Fan')")
        check_equal(next(lines), "2 open: Fan, Pump", "the board after a local edit")
        fleet.execute_sql("desk", "UPDATE work_order SET state = 'done' WHERE id = 1")
        fleet.sync_all()
        check_equal(next(line for line in lines if line != "2 open: Fan, Pump"), "1 open: Fan", "after a merge")


run_scenario(check_scenario)
