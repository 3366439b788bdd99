#!/usr/bin/env python3
"""Local tables stay when the subscription of a laptop changes (T2).

Trigger: the laptop leaves a partition and regains it, and a local INSERT trigger gives each job an empty draft with
INSERT OR REPLACE. The control gains and leaves another partition.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import start_regional_fleet

LOCAL_SQL = """
CREATE TABLE local_draft(region TEXT, job_id INTEGER, body TEXT, PRIMARY KEY(region, job_id));
CREATE TRIGGER local_create_draft AFTER INSERT ON job BEGIN
  INSERT OR REPLACE INTO local_draft VALUES (new.region, new.id, '');
END;
CREATE TRIGGER local_delete_draft AFTER DELETE ON job BEGIN
  DELETE FROM local_draft WHERE region = old.region AND job_id = old.id;
END;
INSERT INTO local_draft VALUES ('southland', 1, 'unfinished report');
"""


def regain_partition(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland southland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.execute_sql("van", LOCAL_SQL)
    temporary_partitions = ["northland", "southland", "eastland"] if is_control else ["northland"]
    for partitions in temporary_partitions, ["northland", "southland"]:
        fleet.run_command("subscribe", "hq", "van", *partitions)
        fleet.sync_device("van")
    rows = fleet.query_rows("van", "SELECT body FROM local_draft WHERE region = 'southland'")
    check_equal(rows, [("unfinished report",)], "the draft in local_draft")


run_scenario(regain_partition)
