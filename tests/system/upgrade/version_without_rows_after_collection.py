#!/usr/bin/env python3
"""SCHEMA-2: a site whose horizon has passed a publication shows that version only with its rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_true, get_previous_launcher, get_skewed_environment, run_scenario, wait_until

SCHEMA = """
CREATE TABLE invoice(id INTEGER PRIMARY KEY, euros INTEGER, note TEXT);
INSERT INTO invoice VALUES (1, 5, '');
CREATE TABLE currency(id INTEGER PRIMARY KEY, code TEXT NOT NULL, factor INTEGER);
INSERT INTO currency VALUES (1, 'EUR', 100);
"""
MIGRATIONS = [
    "ALTER TABLE invoice RENAME euros TO cents; UPDATE invoice SET cents = cents * (SELECT factor FROM currency);",
    """
    CREATE TABLE new_currency(code TEXT PRIMARY KEY, factor INTEGER);
    INSERT INTO new_currency SELECT code, factor FROM currency;
    DROP TABLE currency;
    ALTER TABLE new_currency RENAME TO currency;
    """,
    "ALTER TABLE invoice DROP note;",
]


def restart_servers(fleet: Fleet, *sites: str) -> None:
    for site in sites:
        fleet.kill_server(site)
    for site in sites:
        fleet.start_server(site)


def migrate_after_collection(fleet: Fleet, is_control: bool) -> None:
    previous_launcher = fleet.launcher = get_previous_launcher("0.3.0")
    fleet.start_headquarters(SCHEMA + "CREATE TABLE visit(id INTEGER PRIMARY KEY, note TEXT);")
    fleet.add_depot("north")
    fleet.add_depot("south")
    fleet.add_devices("a")
    fleet.launcher = get_previous_launcher("0.5.0")
    restart_servers(fleet, "hq", "south")
    fleet.run_command("raise-level", "hq", "--past", "north,south,a")
    for sql in MIGRATIONS:
        fleet.publish_migration(sql)

    if not is_control:  # The depot north and its laptop stay on 0.3.0 for 12 more days.
        for site in list(fleet.servers):
            fleet.kill_server(site)
        fleet.environment = get_skewed_environment("+12d")
        fleet.start_server("hq")
        fleet.start_server("south")
        fleet.launcher = previous_launcher
        fleet.start_server("north")
        fleet.run_command("sql", "a", "INSERT INTO visit VALUES (1, 'done')")

        def has_collected() -> bool:
            fleet.run_command("sync", "a", "--depot", fleet.addresses["north"], expected_code=None)
            return (fleet.get_status("a")["collected_before_time"] or "") > "2000"

        wait_until(has_collected, "a collects row clocks")

    fleet.launcher = LAUNCHER
    restart_servers(fleet, "hq", "north", "south")
    fleet.run_command("pin", "a", 3)
    exit_codes = [
        fleet.run_command("sync", "a", "--depot", fleet.addresses["hq"], expected_code=None).returncode
        for _ in range(3)
    ]
    version = fleet.get_status("a")["schema_version"]
    amount = fleet.query_rows("a", "SELECT * FROM invoice")[0][1]
    currency_count = fleet.query_rows("a", "SELECT count(*) FROM currency")[0][0]
    check_true(
        amount == (5 if version == 1 else 500) and currency_count == 1,
        f"a: {version=}, {amount=}, {currency_count=}, {exit_codes=}",
    )

    fleet.run_command("unpin", "a")
    fleet.run_command("sync", "a", "--depot", fleet.addresses["hq"])
    rows = fleet.query_rows("a", "SELECT cents, code FROM invoice, currency")
    check_true(rows == [(500, "EUR")], f"a after unpin: {rows=}")


run_scenario(migrate_after_collection)
