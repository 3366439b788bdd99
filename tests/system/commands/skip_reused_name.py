#!/usr/bin/env python3
"""OPS-13: a lost laptop's name is enrolled again. skip with the listed name and hash must still release its held
batch."""

import json
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, run_scenario, wait_until
from support.depot_links import wait_for_depot_links, wait_for_held_edits
from support.recovery import JOB_SQL


def skip_lost_batch(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    fleet.add_depot("south")
    fleet.join_site("laptop", "device")
    fleet.add_devices("relay")
    wait_for_depot_links(fleet)
    fleet.kill_server(HEADQUARTERS)
    fleet.execute_sql("laptop", "UPDATE job SET price = 11 WHERE id = 1")
    fleet.run_command("sync", "laptop", "--depot", fleet.addresses["north"], expected_code=None)
    wait_until(lambda: (11,) in fleet.query_rows("south", "SELECT price FROM job"), "south has the first batch")
    fleet.execute_sql("laptop", "UPDATE job SET price = 22 WHERE id = 2")
    fleet.sync_device("laptop", "south")
    fleet.sync_device("relay", "south")

    # The laptop and both depots are lost. Only the second batch, in the stream of south, is relayed.
    fleet.kill_server("north")
    fleet.kill_server("south")
    shutil.rmtree(fleet.root / "laptop")
    fleet.start_server(HEADQUARTERS)
    fleet.run_command("revoke", HEADQUARTERS, "north")
    fleet.run_command("revoke", HEADQUARTERS, "south", "--key-destroyed")
    fleet.run_command("revoke", HEADQUARTERS, "laptop")
    (fleet.root / "laptop.credentials").unlink()
    fleet.join_site("laptop-2" if is_control else "laptop", "device")
    fleet.sync_all()

    wait_for_held_edits(fleet, HEADQUARTERS)
    (missing,) = json.loads(fleet.run_command("quarantine", HEADQUARTERS, "--json").stdout)["missing_predecessors"]
    fleet.run_command("skip", HEADQUARTERS, "--site", missing["author"], "--batch", missing["batch"])
    wait_until(lambda: (22,) in fleet.query_rows(HEADQUARTERS, "SELECT price FROM job"), "hq applies the second batch")
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job WHERE id = 2", [(22,)])


run_scenario(skip_lost_batch)
