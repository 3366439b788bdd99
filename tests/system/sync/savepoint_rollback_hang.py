#!/usr/bin/env python3
"""P7, SCHEMA-11: a large migration finishes although a SQLite 3.40 client rolls back to a savepoint meanwhile.

The savepoint covers more than the client's page cache, which leaves an invalid WAL checksum before SQLite 3.50.2.
The client then closes, so only Syncline's own connections remain. The control rolls back the whole transaction.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, SetupError, check_equal, run_scenario
from support.page_writer import format_series, is_page_writer_active, start_sync

TIMEOUT_S = 80


def roll_back_during_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""
        CREATE TABLE visit(id INTEGER PRIMARY KEY, uuid TEXT);
        CREATE INDEX visit_uuid ON visit(uuid);
        CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT);
        {format_series(400000)} INSERT INTO job SELECT i, hex(randomblob(40)) FROM series;"""
    )
    fleet.add_devices("a")
    fleet.publish_migration("CREATE INDEX job_notes ON job(lower(notes));")
    with start_sync(fleet, "a") as process:
        with fleet.open_database("a") as connection:
            while not is_page_writer_active(fleet, "a"):
                if process.poll() is not None:
                    raise SetupError("the sync ended before the page writer was seen")
                time.sleep(0.002)
            time.sleep(0.05)
            connection.executescript(
                f"""
                BEGIN IMMEDIATE;
                INSERT INTO visit(uuid) VALUES ('first');
                SAVEPOINT import;
                {format_series(30000)} INSERT INTO visit SELECT i, hex(randomblob(40)) FROM series;
                {"ROLLBACK" if is_control else "ROLLBACK TO import; COMMIT"};
                INSERT INTO visit(uuid) VALUES ('second');"""
            )
        try:
            process.wait(TIMEOUT_S)
        except subprocess.TimeoutExpired:
            if "--dump-threads" in sys.argv:
                subprocess.run(["jstack", str(process.pid)])
            raise PromiseViolation(f"sync still runs {TIMEOUT_S} s after the last application closed") from None
    check_equal((process.returncode, fleet.get_status("a")["schema_version"]), (0, 2), "exit code and schema version")


run_scenario(roll_back_during_migration)
