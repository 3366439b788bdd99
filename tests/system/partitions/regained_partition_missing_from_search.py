#!/usr/bin/env python3
"""A local full-text index follows the rows of a partition that the site leaves and regains (O2, T2).

A partitioned table has no INTEGER PRIMARY KEY, so a local table assigns the rowids of the index.
Trigger: the laptop leaves southland and regains it. In the control it gains and leaves eastland, whose assigned
rowid is the greatest and is therefore assigned again.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import start_regional_fleet

LOCAL_SQL = """
CREATE TABLE local_key(search_id INTEGER PRIMARY KEY, region TEXT, job_id INTEGER, UNIQUE(region, job_id));
CREATE VIRTUAL TABLE local_search USING fts5(state);
CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_key(region, job_id) VALUES (new.region, new.id);
  INSERT INTO local_search(rowid, state)
    SELECT search_id, new.state FROM local_key WHERE region = new.region AND job_id = new.id;
END;
CREATE TRIGGER local_search_delete AFTER DELETE ON job BEGIN
  DELETE FROM local_search
    WHERE rowid = (SELECT search_id FROM local_key WHERE region = old.region AND job_id = old.id);
  DELETE FROM local_key WHERE region = old.region AND job_id = old.id;
END;
INSERT INTO job VALUES ('southland', 2, 'leaking pump');
INSERT INTO job VALUES ('northland', 2, 'noisy pump');
"""
SEARCH_QUERY = "SELECT region FROM local_search('pump') AS s JOIN local_key ON search_id = s.rowid ORDER BY 1"


def search_regained_partition(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland southland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.execute_sql("van", LOCAL_SQL)
    fleet.sync_device("van")
    temporary_partitions = ["northland", "southland", "eastland"] if is_control else ["northland"]
    for partitions in temporary_partitions, ["northland", "southland"]:
        fleet.run_command("subscribe", "hq", "van", *partitions)
        fleet.sync_device("van")
    print("warnings:", fleet.get_status("van")["warnings"])
    check_equal(fleet.query_rows("van", SEARCH_QUERY), [("northland",), ("southland",)], "the search for 'pump'")


run_scenario(search_regained_partition)
