#!/usr/bin/env python3
"""Repairs, restores, feeds and the runbook's new fleet cover every partition, or say that they do not."""

import contextlib
import json
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.partitions import SCHEMA_SQL, check_refusal, get_jobs, start_regional_fleet
from support.recovery import drop_capture_triggers
from support.regional_depots import add_regional_depot
from support.sync_processes import stop_server


def run_subcommand(fleet: Fleet, command: str, subcommand: str, site: str, *arguments: str) -> str:
    words = [fleet.launcher, command, subcommand, fleet.root / site, *arguments]
    return subprocess.run(words, env=fleet.environment, check=True, capture_output=True, text=True).stdout


def write_uncaptured_state(fleet: Fleet, site: str, state: str) -> None:
    stop_server(fleet, site)
    drop_capture_triggers(fleet, site, "job")
    fleet.execute_sql(site, f"UPDATE job SET state = '{state}' WHERE region = 'northland'")


def repair_depots(fleet: Fleet) -> None:
    write_uncaptured_state(fleet, "north", "missed at north")
    check_refusal(fleet, "the same subscription", "repair", "north", "--reference", fleet.root / "south/data.db")
    fleet.run_command("repair", "north")
    fleet.start_server("north")
    expected_jobs = {"eastland": "new", "northland": "missed at north", "southland": "new"}
    wait_until(lambda: get_jobs(fleet, "hq") == expected_jobs, "headquarters has the repaired write")

    write_uncaptured_state(fleet, "hq", "missed at hq")
    check_refusal(fleet, "the same subscription", "repair", "hq", "--reference", fleet.root / "north/data.db")
    check_refusal(fleet, "no other depot holds every partition", "repair", "hq")
    fleet.run_command("repair", "hq", "--from-local-rows")
    fleet.start_server("hq")
    wait_until(lambda: get_jobs(fleet, "north") == {"northland": "missed at hq"}, "the north has the repaired write")


def restore_regional_depot(fleet: Fleet) -> None:
    run_subcommand(fleet, "feed", "create", "north", "billing")
    fleet.run_command("backup", "north", fleet.root / "north.backup")
    fleet.execute_sql("hq", "UPDATE job SET state = 'after backup'")
    wait_until(lambda: get_jobs(fleet, "north") == {"northland": "after backup"}, "the north has the edit")
    fleet.kill_server("north")
    shutil.rmtree(fleet.root / "north")

    fleet.run_command("restore", "north", fleet.root / "north.backup")
    fleet.start_server("north")

    wait_until(lambda: bool(fleet.get_status("north")["is_caught_up"]), "the restored depot is caught up")
    events = map(json.loads, run_subcommand(fleet, "feed", "read", "north", "billing").splitlines())
    rows = [event["row"] for event in events if event["operation"] == "upsert" and event["table"] == "job"]
    check_equal(rows, [{"region": "northland", "id": 1, "state": "after backup"}], "the jobs in the feed")


def restore_headquarters_without_holder(fleet: Fleet) -> None:
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")
    for site in "north", "south":
        fleet.execute_sql(site, f"UPDATE job SET state = 'from {site}'")
    stop_server(fleet, "south")

    fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    fleet.start_server("hq")

    wait_until(lambda: get_jobs(fleet, "hq")["northland"] == "from north", "headquarters has the north's edit")
    check_equal(fleet.get_status("hq")["is_caught_up"], False, "is_caught_up without a holder of southland")
    fleet.start_server("south")
    wait_until(lambda: bool(fleet.get_status("hq")["is_caught_up"]), "headquarters is caught up")


def check_exports(fleet: Fleet) -> None:
    script = fleet.root / "missing.sql"
    check_refusal(fleet, "with every partition of", "export", "hq", script, "--missing-from", fleet.root / "north")
    fleet.run_command("export", "north", script, "--missing-from", fleet.root / "hq")


def create_fleet_from_depots(fleet: Fleet) -> None:
    wait_until(lambda: get_jobs(fleet, "hq")["southland"] == "from south", "headquarters has the south's edit")
    expected_jobs = get_jobs(fleet, "hq")
    fleet.kill_server("hq")
    with contextlib.closing(sqlite3.connect(fleet.root / "export.db", isolation_level=None)) as connection:
        connection.executescript(SCHEMA_SQL + "DELETE FROM job;")
        for site in "north", "south":
            connection.execute("ATTACH ? AS old", (str(fleet.root / site / "data.db"),))
            connection.executescript("INSERT INTO job SELECT * FROM old.job; DETACH old")
    fleet.run_command("init", "new-hq", "--from", fleet.root / "export.db", "--partition-column", "region")

    check_equal(get_jobs(fleet, "new-hq"), expected_jobs, "the jobs of the new fleet")
    message = fleet.run_command("fleet", "north", "--not-synced-since", "1d").stderr
    check_true("the partitions [northland]" in message, f"the first step names the depot's partitions: {message}")


def run_regional_depot_maintenance(fleet: Fleet, _is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland")
    add_regional_depot(fleet, "north", "northland")
    add_regional_depot(fleet, "south", "southland,eastland")

    repair_depots(fleet)
    restore_regional_depot(fleet)
    restore_headquarters_without_holder(fleet)
    check_exports(fleet)
    create_fleet_from_depots(fleet)


run_scenario(run_regional_depot_maintenance)
