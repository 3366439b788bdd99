#!/usr/bin/env python3
"""OPS-9, P2: the comparison repairs a value that is one bit away from the logged one.

Trigger: the sign bit of a two-byte integer flips in the data.db of headquarters. The control flips the adjacent bit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import stop_server
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT, price INTEGER); INSERT INTO job VALUES (1, 'new', 5);"


def flip_price_bit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE job SET price = 1000")
    fleet.sync_all()
    stop_server(fleet, "hq")
    with fleet.open_database("hq") as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    database_file = fleet.root / "hq/data.db"
    content = bytearray(database_file.read_bytes())
    content[content.index(b"new\x03\xe8") + 3] ^= 0x40 if is_control else 0x80
    database_file.write_bytes(content)
    fleet.start_server("hq")
    print("compare exit code", fleet.run_command("compare", "a", expected_code=None).returncode)
    fleet.add_devices("b")
    print("sync exit code of b", fleet.run_command("sync", "b", expected_code=None).returncode)
    prices = [fleet.query_rows(site, "SELECT price FROM job") for site in ("hq", "a", "b")]
    check_equal(prices, [[(1000,)]] * 3, "prices of hq, a and b")


run_scenario(flip_price_bit)
