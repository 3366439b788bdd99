#!/usr/bin/env python3
"""On a fleet with regional depots, each command covers the partitions that it is asked about, or says that it does not."""

import json
import sys
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.admin_page import AdminServer
from support.partitions import check_no_disclosure, check_refusal, get_jobs, start_regional_fleet
from support.regional_depots import add_regional_depot, enroll_site, join_site


def check_enrollment(fleet: Fleet) -> None:
    options = ["--name", "other", "--depot", fleet.addresses["hq"], "--output", fleet.root / "other.credentials"]
    check_refusal(fleet, "only a device", "enroll", "hq", *options, "--role", "depot", "--partitions", "northland")
    check_refusal(fleet, "only headquarters holds", "enroll", "hq", *options, "--partitions", "northland,southland")
    check_refusal(fleet, "only headquarters holds", "enroll", "hq", *options)
    check_refusal(fleet, "only headquarters holds", "subscribe", "hq", "van", "northland", "eastland")
    check_refusal(fleet, "keeps that of its enrollment", "subscribe", "hq", "north", "southland")
    fleet.run_command("enroll", "hq", *options, "--allow-headquarters-only")


def check_foreign_requests(fleet: Fleet) -> None:
    for command in "sync", "digest", "compare":
        check_refusal(fleet, "does not hold every partition", command, "van", "--depot", fleet.addresses["south"])
        check_refusal(fleet, "does not hold every partition", command, "hq", "--depot", fleet.addresses["south"])
    check_refusal(fleet, "on a depot of each partition", "compare", "hq")
    check_refusal(fleet, "the row is in another", "history", "south", "job", "northland", "1")
    fleet.run_command("snapshot", "south", fleet.root / "south.snapshot")
    options = ["--credentials", fleet.root / "spare.credentials", "--snapshot", fleet.root / "south.snapshot"]
    check_refusal(fleet, "only the partitions", "join", "spare", *options)


def check_reports(fleet: Fleet) -> None:
    for command, *arguments in ["violations"], ["quarantine"], ["review"], ["digest"], ["conflicts", "--site", "van"]:
        message = fleet.run_command(command, "north", *arguments).stderr
        check_true("the partitions [northland]" in message, f"{command} names the partitions that it covers: {message}")
    fleet.run_command("compare", "north")
    fleet.run_command("history", "north", "job", "northland", "1")

    result = fleet.run_command("fleet", "hq", "--json")
    holders = {partition["name"]: sorted(partition["holders"]) for partition in json.loads(result.stdout)["partitions"]}
    expected_holders = {
        "eastland": ["headquarters", "south"],
        "northland": ["headquarters", "north"],
        "southland": ["headquarters", "south"],
    }
    check_equal(holders, expected_holders, "the holders")
    check_true("fewer than 3 holders" in result.stderr, f"fleet warns: {result.stderr}")


def check_admin_server(fleet: Fleet) -> None:
    server = AdminServer(fleet, "north")
    partition = server.fetch_report()["partitions"][1]
    check_equal(partition, {"name": "northland", "holders": ["headquarters", "north"]}, "a row of the admin page")
    request = urllib.request.Request(
        f"http://{server.address}/metrics", headers={"Authorization": f"Bearer {server.read_token()}"}
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
        metrics = response.read().decode()
    for line in 'partition_holders{partition="northland"} 2.0', 'failures{check="under_replicated_partitions"} 3.0':
        check_true(line in metrics, f"the metrics have {line}")


def run_regional_depot_commands(fleet: Fleet, _is_control: bool) -> None:
    start_regional_fleet(fleet, spare="northland")
    add_regional_depot(fleet, "north", "northland")
    add_regional_depot(fleet, "south", "southland,eastland")
    enroll_site(fleet, "van", "--partitions", "northland", depot="south")
    join_site(fleet, "van")
    check_equal(get_jobs(fleet, "van"), {"northland": "new"}, "the jobs after a join at a foreign depot")

    fleet.execute_sql("van", "UPDATE job SET state = 'done'")
    result = json.loads(fleet.run_command("sync", "van", "--json").stdout)
    check_equal(result["depot"], "north", "the depot of the round")
    wait_until(lambda: get_jobs(fleet, "hq")["northland"] == "done", "headquarters has the edit")
    check_equal(get_jobs(fleet, "south"), {"eastland": "new", "southland": "new"}, "the jobs of the south")
    check_no_disclosure(fleet, "van", "southland")

    check_enrollment(fleet)
    check_foreign_requests(fleet)
    check_reports(fleet)
    check_admin_server(fleet)


run_scenario(run_regional_depot_commands)
