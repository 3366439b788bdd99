#!/usr/bin/env python3
"""L3, P7: one failed read of an intact shadow replica delays a correction, and does not end the corrections.

strace fails one `pread64` of the shadow replica with EIO while `sync` of headquarters corrects a late edit. `serve` then
runs without any fault. The control injects no error.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.depot_links import poll_until
from support.sync_processes import stop_server

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new'), (2, 'open');"
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
QUERY = "SELECT job.id, code FROM job JOIN state ON state.id = state_id ORDER BY 1"
EXPECTED_ROWS = [(1, "done"), (2, "open")]


def fail_one_read(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("ana")
    fleet.sync_device("ana", "north")
    fleet.publish_migration(MIGRATION_SQL)
    stop_server(fleet, "hq")
    fleet.execute_sql("ana", "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.run_command("sync", "ana", "--depot", fleet.addresses["north"], expected_code=None)

    (shadow_file,) = (fleet.root / "hq/shadow").glob("V2-*.db")
    injection = [] if is_control else ["-e", "inject=pread64:error=EIO:when=3"]
    tracer = ["strace", "-f", "-o", fleet.root / "trace", "-P", shadow_file, "-e", "trace=pread64", *injection]
    subprocess.run([*tracer, fleet.launcher, "sync", fleet.root / "hq"], timeout=300)
    error_count = (fleet.root / "trace").read_text().count("INJECTED")
    fleet.start_server("hq")
    poll_until(lambda: fleet.query_rows("hq", QUERY) == EXPECTED_ROWS, 45)
    warnings = fleet.get_status("hq")["warnings"]
    check_equal(
        fleet.query_rows("hq", QUERY),
        EXPECTED_ROWS,
        f"jobs, with {error_count=}, {shadow_file.exists()=} and {warnings=}",
    )


run_scenario(fail_one_read)
