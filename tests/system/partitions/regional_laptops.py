#!/usr/bin/env python3
"""Laptops with a plain client and with the JDBC driver hold only their regions, also while subscriptions change."""

import json
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, check_equal, check_true, run_scenario, wait_until
from support.java_clients import start_application
from support.partitions import check_no_disclosure, check_refusal, get_jobs, start_regional_fleet


def check_bad_input(fleet: Fleet) -> None:
    check_refusal(fleet, "it has 'northland'", "subscribe", "hq", "plain", "Northland")
    check_refusal(fleet, "no partition 'westland'", "subscribe", "hq", "plain", "northland", "westland")
    check_refusal(fleet, "only a device", "subscribe", "hq", "headquarters", "northland")
    check_refusal(fleet, "no authority key", "subscribe", "plain", "plain", "northland")
    try:
        fleet.execute_sql("plain", "INSERT INTO job VALUES ('westland', 1, 'refused')")
    except sqlite3.IntegrityError as error:
        check_true("syncline_subscription" in str(error), f"the error names the view: {error}")
    else:
        raise PromiseViolation("a laptop wrote outside its subscription")


def run_regional_laptops(fleet: Fleet, _is_control: bool) -> None:
    start_regional_fleet(fleet, plain="northland", embedded="northland; southland")
    for site in "plain", "embedded":
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
    check_equal(get_jobs(fleet, "plain"), {"northland": "new"}, "the jobs after joining")
    check_bad_input(fleet)

    with start_application(fleet, "embedded") as call_application:
        call_application("open")
        call_application("startSync")
        call_application("connect", "main", "")
        call_application("execute", "main", "UPDATE job SET state = 'seen'")
        reply = call_application("execute", "main", "INSERT INTO job VALUES ('westland', 1, 'refused')")
        check_true("'westland' is not a partition" in reply, f"the driver names the partition: {reply}")
        fleet.run_command("subscribe", "hq", "embedded", "southland")
        wait_until(lambda: get_jobs(fleet, "embedded") == {"southland": "seen"}, "the application leaves a region")
        wait_until(lambda: "change job" in call_application("takeEvents"), "its listener reports the change")
        fleet.execute_sql("hq", "UPDATE job SET state = 'live' WHERE region <> 'northland'")
        wait_until(lambda: "live" in call_application("execute", "main", "SELECT state FROM job"), "it gets an edit")

    fleet.sync_device("plain")
    fleet.execute_sql("plain", "UPDATE job SET state = 'late'")
    fleet.publish_migration(
        "CREATE TABLE invoice(region TEXT NOT NULL, id INTEGER NOT NULL, label TEXT, PRIMARY KEY(region, id));"
        "INSERT INTO invoice SELECT region, id, region || ' ' || state FROM job;"
    )
    fleet.run_command("subscribe", "hq", "plain", "southland")
    fleet.sync_device("plain")
    check_equal(fleet.query_rows("plain", "SELECT label FROM invoice"), [("southland live",)], "the laptop's invoices")
    wait_until(lambda: ("northland late",) in fleet.query_rows("hq", "SELECT label FROM invoice"), "the correction")

    check_equal(fleet.get_status("plain")["partitions"], ["southland"], "the partitions in status")
    sites = json.loads(fleet.run_command("fleet", "hq", "--json").stdout)["sites"]
    check_equal([site["partitions"] for site in sites], [None, ["southland"], ["southland"]], "the partitions in fleet")
    for site in "plain", "embedded":
        fleet.sync_device(site)
        fleet.run_command("compare", site)
        digest = json.loads(fleet.run_command("digest", site, "--depot", fleet.addresses["hq"], "--json").stdout)
        check_equal(digest["verdict"], "equal", f"the digest of {site}")
        check_no_disclosure(fleet, site, "eastland")


run_scenario(run_regional_laptops)
