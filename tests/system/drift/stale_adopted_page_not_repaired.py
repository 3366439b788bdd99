#!/usr/bin/env python3
"""OPS-9, B1: the comparison repairs a stale page whose overwritten value the log contradicts.

Trigger: headquarters loses the page write of the first UPDATE of an adopted row. In the control it is the second UPDATE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import stop_server
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL


def read_job_page(fleet: Fleet) -> tuple[int, bytes]:
    with fleet.open_database("hq") as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        (page_size,) = connection.execute("PRAGMA page_size").fetchone()
        (root_page,) = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'job'").fetchone()
    offset = (root_page - 1) * page_size
    return offset, (fleet.root / "hq/data.db").read_bytes()[offset : offset + page_size]


def restore_stale_page(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    if is_control:
        fleet.execute_sql("a", "UPDATE job SET note = 'open' WHERE id = 1")
        fleet.sync_all()
    stop_server(fleet, "hq")
    offset, stale_page = read_job_page(fleet)
    fleet.start_server("hq")
    fleet.execute_sql("a", "UPDATE job SET note = 'done' WHERE id = 1")
    fleet.sync_all()
    stop_server(fleet, "hq")
    read_job_page(fleet)  # Checkpoints the WAL.
    with open(fleet.root / "hq/data.db", "r+b") as database_file:
        database_file.seek(offset)
        database_file.write(stale_page)
    fleet.start_server("hq")
    print("compare exit code", fleet.run_command("compare", "a", expected_code=None).returncode)
    fleet.add_devices("b")
    print("sync exit code of b", fleet.run_command("sync", "b", expected_code=None).returncode)
    notes = [fleet.query_rows(site, NOTE_SQL) for site in ("hq", "a", "b")]
    check_equal(notes, [[("done",)]] * 3, "notes of hq, a and b")


run_scenario(restore_stale_page)
