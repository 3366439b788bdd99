#!/usr/bin/env python3
"""L3, P12, B1: the rows that corrections of two versions insert into one table get different keys.

Version 2 moves `visit` to the new table `event`, and version 3 moves `call` there. Late calls are corrected first, then
late visits. The control sends the visits first, so that the shadow replica of version 3 has their keys.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.migrations import wait_for_corrections
from support.sync_processes import format_series

ROW_COUNT = 120_000
SCHEMA_SQL = """
CREATE TABLE visit(id INTEGER PRIMARY KEY, note TEXT);
CREATE TABLE call(id INTEGER PRIMARY KEY, note TEXT);
INSERT INTO visit VALUES (1, 'visit 0');
INSERT INTO call VALUES (1, 'call 0');
"""
VISIT_SQL = """
CREATE TABLE event(id INTEGER PRIMARY KEY, note TEXT);
INSERT INTO event(note) SELECT note FROM visit;
DROP TABLE visit;
"""
CALL_SQL = "INSERT INTO event(note) SELECT note FROM call; DROP TABLE call;"
QUERY = "SELECT substr(note, 1, 4), count(*) FROM event GROUP BY 1"


def correct_two_versions(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("visit", "call")
    for name in fleet.devices:
        fleet.execute_sql(
            name, f"{format_series(ROW_COUNT)} INSERT INTO {name}(note) SELECT '{name} ' || value FROM series"
        )
    fleet.publish_migration(VISIT_SQL)
    fleet.publish_migration(CALL_SQL)
    for site in ("visit", "call") if is_control else ("call", "visit"):
        fleet.sync_device(site)
        count_sql = f"SELECT count(*) > {ROW_COUNT // 2} FROM event WHERE note GLOB '{site}*'"
        wait_until(lambda: fleet.query_rows("hq", count_sql) == [(1,)], f"headquarters corrects {site=}", 600)
        wait_for_corrections(fleet, site)
    fleet.sync_all()

    lost_notes = fleet.query_rows("hq", "SELECT lost_value FROM syncline_conflicts WHERE column_name = 'note'")
    check_equal(
        fleet.query_rows("visit", QUERY),
        [("call", ROW_COUNT + 1), ("visi", ROW_COUNT + 1)],
        f"events at site=visit, with headquarters' {lost_notes=}",
    )


run_scenario(correct_two_versions)
