#!/usr/bin/env python3
"""SCHEMA-10: headquarters archives each local table from which a migration can remove data.

Trigger: the file deletes a replicated row, and a local trigger of that table deletes a local row.
The control also deletes the local row directly.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, SetupError, check_true, run_scenario
from support.recovery import JOB_SQL


SCHEMA_SQL = """
CREATE TABLE local_note(id INTEGER PRIMARY KEY, body TEXT);
CREATE TRIGGER local_cleanup AFTER DELETE ON job BEGIN DELETE FROM local_note WHERE id = old.id; END;
"""


def delete_through_trigger(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.publish_migration(SCHEMA_SQL)
    fleet.execute_sql(HEADQUARTERS, "INSERT INTO local_note VALUES (1, 'only copy')")
    prefix = "DELETE FROM local_note WHERE id = 1;" if is_control else ""
    fleet.publish_migration(prefix + "DELETE FROM job WHERE id = 1;")
    if fleet.query_rows(HEADQUARTERS, "SELECT * FROM local_note"):
        raise SetupError("the migration did not delete the row of local_note")
    (archive_file,) = (fleet.root / HEADQUARTERS / "archive").glob("V3-*.db")
    with contextlib.closing(sqlite3.connect(archive_file)) as archive:
        dump = " ".join(archive.iterdump())
    check_true("only copy" in dump, f"the archive lacks the deleted row of local_note: {dump}")


run_scenario(delete_through_trigger)
