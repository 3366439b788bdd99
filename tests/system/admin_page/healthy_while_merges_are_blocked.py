#!/usr/bin/env python3
"""STATUS-7: the admin page must list a problem once a client's open transaction has blocked merges for minutes."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.admin_page import AdminServer
from fleet import Fleet, check_true, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, start_watch
from support.depot_links import poll_until


def block_merges(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    server = AdminServer(fleet)
    fleet.sync_device("a")
    clocks.execute_sql("a", "UPDATE job SET note = 'done' WHERE id = 1")
    with fleet.open_database("hq") as connection:
        if not is_control:
            connection.execute("BEGIN IMMEDIATE")  # The trigger.
        start_watch(clocks, "a")
        wait_until(
            lambda: fleet.query_rows("a", "SELECT pending_edit_count FROM syncline_status") == [(0,)],
            "a pushes its edit",
        )

        def is_merged_or_reported() -> bool:
            clocks.advance_time(15)
            return connection.execute(NOTE_SQL).fetchall() == [("done",)] or bool(
                server.fetch_report()["fleet_problems"]
            )

        check_true(
            poll_until(is_merged_or_reported, timeout_s=35),
            f"fleet_problems is empty with unapplied_byte_count={server.fetch_report()['unapplied_byte_count']}",
        )


run_scenario(block_merges)
