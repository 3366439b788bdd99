#!/usr/bin/env python3
"""P1: a damaged page costs no unsent edit and no local row, whatever the layout of the adopted file's pages.

Trigger: the file reserves bytes at the end of each page. Each layout loses a page of sqlite_schema, a table and the outbox in turn.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'new');"
RESERVED_SIZES_BY_PAGE_SIZE = {512: 32, 4096: 12, 65536: 255}
PAGE_QUERIES = [
    "SELECT pageno FROM dbstat WHERE name = 'sqlite_schema' AND pagetype = 'leaf' ORDER BY path DESC",
    "SELECT rootpage FROM sqlite_schema WHERE name = 'job'",
    "SELECT rootpage FROM sqlite_schema WHERE name = '_syncline_outbox'",
]


def damage_page(fleet: Fleet, page_size: int, page_query: str) -> None:
    fleet.execute_sql("ana", "PRAGMA wal_checkpoint(TRUNCATE)")
    page_number = fleet.query_rows("ana", page_query)[0][0]
    with open(fleet.root / "ana/data.db", "r+b") as file:
        file.seek((page_number - 1) * page_size)
        file.write(bytes(page_size))


def salvage_layout(fleet: Fleet, page_size: int, reserved_size: int) -> None:
    base_file = fleet.root / "base.db"
    commands = [f"PRAGMA page_size = {page_size}", f".filectrl reserve_bytes {reserved_size}", SCHEMA_SQL]
    subprocess.run(["sqlite3", base_file, *commands], check=True, stdout=subprocess.DEVNULL)
    fleet.start_headquarters(base_database=base_file)
    fleet.add_devices("ana")
    check_equal((fleet.root / "ana/data.db").read_bytes()[20], reserved_size, "the reserved size at site=ana")
    fleet.execute_sql("ana", "CREATE TABLE local_draft(body); INSERT INTO local_draft VALUES ('draft')")
    for index in range(12):  # The last leaf of sqlite_schema defines only these.
        fleet.execute_sql("ana", f"CREATE VIEW local_view{index} AS SELECT '{'x' * (page_size // 3)}'")
    for index, page_query in enumerate(PAGE_QUERIES):
        fleet.execute_sql("ana", f"UPDATE job SET note = 'unsent {index}'")
        damage_page(fleet, page_size, page_query)
        output = fleet.run_command("sync", "ana", expected_code=None).stderr
        fleet.sync_device("ana")
        description = f"{page_size=}, {reserved_size=}, {page_query=}, {output=}"
        check_equal((fleet.root / f"ana/corrupt-{index + 1}").exists(), True, f"the replacement ({description})")
        rows = fleet.query_rows("ana", "SELECT note, body FROM job, local_draft")
        check_equal(rows, [(f"unsent {index}", "draft")], description)


def salvage_each_layout(fleet: Fleet, is_control: bool) -> None:
    root = fleet.root
    for page_size, reserved_size in RESERVED_SIZES_BY_PAGE_SIZE.items():
        fleet.root = root / str(page_size)
        fleet.root.mkdir()
        salvage_layout(fleet, page_size, 0 if is_control else reserved_size)
        fleet.kill_server("hq")


run_scenario(salvage_each_layout)
