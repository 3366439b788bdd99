#!/usr/bin/env python3
"""MERGE-5, P2, OPS-9: of two values with one timestamp the greater wins, and the comparison repairs only wrong rows.

A colleague's clock is four minutes fast, which is accepted, so two copies of a laptop give their next edits one
timestamp. Trigger: the depot's log no longer has the winning write when the losing one arrives. The depot merges
correctly, and then "repairs" its row to the losing value, because that is the only one in its log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_skewed_environment, run_scenario, wait_until

STATE_SQL = "SELECT state FROM job WHERE id = 1"


def deliver_losing_write(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new'), (2, 'new');"
    )
    fleet.add_devices("laptop", "colleague")
    fast_environment = get_skewed_environment("+240")
    fleet.run_command("sql", "colleague", "UPDATE job SET state = 'open' WHERE id = 2", environment=fast_environment)
    fleet.run_command("sync", "colleague", environment=fast_environment)
    fleet.sync_device("laptop")
    fleet.copy_site("laptop", "clone")
    fleet.execute_sql("clone", "UPDATE job SET state = 'open' WHERE id = 1")
    fleet.execute_sql("laptop", "UPDATE job SET state = 'paid' WHERE id = 1")  # Both later and greater.
    fleet.sync_device("laptop")
    wait_until(lambda: fleet.query_rows("hq", STATE_SQL) == [("paid",)], "hq has state='paid'")
    fleet.kill_server("hq")
    if not is_control:
        for path in (fleet.root / "hq").glob("log.db*"):  # The trigger.
            path.unlink()
    fleet.start_server("hq")
    for site in ["clone", "laptop"] * 2:
        fleet.run_command("sync", site, expected_code=None)
    sites = ["hq", "laptop", "clone"]
    check_equal(
        {site: fleet.query_rows(site, STATE_SQL)[0][0] for site in sites}, dict.fromkeys(sites, "paid"), "job 1"
    )


run_scenario(deliver_losing_write)
