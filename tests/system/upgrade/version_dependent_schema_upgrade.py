#!/usr/bin/env python3
"""CLIENT-1, P2, P7: a fleet whose schema only 0.2.0 accepted syncs, gets warnings, and migrates away from it.

Python's sqlite3 module must use an old SQLite, such as Debian 12's 3.40.1. The control uses whole quantities.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE line(id INTEGER PRIMARY KEY, hours REAL, rate REAL, total REAL AS (round(hours * rate, 2)) STORED);
CREATE INDEX line_total ON line(round(hours * rate, 2));
CREATE TABLE report(id INTEGER PRIMARY KEY, format TEXT, body TEXT);
CREATE INDEX report_meter ON report(json_extract(body, '$.meter')) WHERE format = 'json';
INSERT INTO report VALUES (1, 'text', 'draft');
"""


def list_warned_objects(fleet: Fleet, site: str) -> list[str]:
    return [warning.split(":")[0] for warning in fleet.get_status(site)["warnings"]]


def upgrade_and_replace_schema(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")

    for row_id in (1, 2, 3):
        fleet.execute_sql("a", f"INSERT INTO line VALUES ({row_id}, {2 if is_control else 1.5}, 88.13)")
    fleet.publish_migration("ALTER TABLE line ADD note TEXT; ALTER TABLE line RENAME rate TO price;")
    fleet.sync_all()
    fleet.run_command("compare", "a")
    check_equal(fleet.query_rows("a", "PRAGMA integrity_check"), [("ok",)], "the author's integrity_check")
    check_equal(
        list_warned_objects(fleet, "a"),
        ["replace column line.total", "replace index line_total", "replace index report_meter"],
        "warnings",
    )

    fleet.execute_sql("hq", "UPDATE line SET note = 'checked'")
    fleet.run_command("sql", "b", "UPDATE line SET hours = 3 WHERE id = 2; DELETE FROM line WHERE id = 3")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, hours, note FROM line WHERE id > 1", [(2, 3.0, "checked")])

    fleet.execute_sql("a", "UPDATE report SET format = 'json', body = '{}'")
    fleet.execute_sql("b", "UPDATE report SET body = 'second draft'")
    for site in "aba":
        fleet.run_command("sync", site, expected_code=None)
    fleet.publish_migration("DROP INDEX line_total; DROP INDEX report_meter; ALTER TABLE line DROP total;")
    fleet.sync_all()
    for site in ("hq", "a", "b"):
        check_equal(fleet.query_rows(site, "SELECT * FROM report"), [(1, "json", "second draft")], f"{site}: report")
        check_equal(fleet.query_rows(site, "PRAGMA integrity_check"), [("ok",)], f"{site}: integrity_check")
        check_equal(list_warned_objects(fleet, site), [], f"{site}: warnings")


run_scenario(upgrade_and_replace_schema)
