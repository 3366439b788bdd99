#!/usr/bin/env python3
"""A limit that plain SQLite shares: a 3.40 client cannot compute a VIRTUAL column of JSON5 that a newer SQLite stored.

Both files must give that client the same error, keep the document, and let the client correct it.
The control stores standard JSON. Python's sqlite3 module must use SQLite 3.40.
"""

import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_open_promise, get_class_path, run_scenario, wait_until

SCHEMA_SQL = "CREATE TABLE report(id INTEGER PRIMARY KEY, note TEXT, body TEXT, meter AS (body ->> 'meter'));"
PLAIN_CLIENT_SOURCE = """
public class PlainClient {
  public static void main(String[] arguments) throws Exception {
    try (var connection = java.sql.DriverManager.getConnection("jdbc:sqlite:" + arguments[0])) {
      connection.createStatement().executeUpdate(arguments[1]);
    }
  }
}
"""


def read_meter(fleet: Fleet, site: str) -> object:
    try:
        return fleet.query_rows(site, "SELECT meter FROM report")
    except sqlite3.OperationalError as error:
        return str(error)


def update_note(fleet: Fleet, site: str) -> tuple:
    """Returns the error message of an UPDATE of only the note column, or None, and the resulting rows."""
    error_message = None
    try:
        fleet.execute_sql(site, "UPDATE report SET note = 'updated'")
    except sqlite3.OperationalError as error:
        error_message = str(error)
    return error_message, fleet.query_rows(site, "SELECT note, body FROM report")


def update_json5_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    body = '{"meter":7}' if is_control else '{"meter":7,}'
    insert_sql = f"INSERT INTO report VALUES (1, NULL, '{body}')"
    fleet.run_command("sql", "hq", insert_sql)
    fleet.sync_all()
    source_file = fleet.root / "plain/PlainClient.java"
    source_file.parent.mkdir()
    source_file.write_text(PLAIN_CLIENT_SOURCE)
    subprocess.run(
        ["java", "-cp", get_class_path(), source_file, fleet.root / "plain/data.db", SCHEMA_SQL + insert_sql],
        check=True,
    )

    plain_result = update_note(fleet, "plain")
    check_open_promise(read_meter(fleet, "a") == [(7,)], "the client cannot read the merged row's VIRTUAL column")
    check_equal(update_note(fleet, "a"), plain_result, "a: UPDATE of note, compared with plain SQLite")
    if is_control:
        check_equal(plain_result, (None, [("updated", body)]), "plain: UPDATE of note")
    for site in "plain", "a":
        check_equal(read_meter(fleet, site), [(7,)] if is_control else "malformed JSON", f"{site}: meter")
        check_equal(fleet.query_rows(site, "SELECT body FROM report"), [(body,)], f"{site}: body")
        fleet.execute_sql(site, "UPDATE report SET body = json_object('meter', 7), note = 'checked'")
        check_equal(read_meter(fleet, site), [(7,)], f"{site}: meter after the correction")
    fleet.sync_all()
    wait_until(lambda: fleet.query_rows("hq", "SELECT note FROM report") == [("checked",)], "hq has the note")


run_scenario(update_json5_row)
