#!/usr/bin/env python3
"""P7, B1: headquarters merges a DELETE of 200,000 rows whose 900-byte text is in three indexes, with the default heap.

The control's text has 20 bytes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.large_data import format_series


def delete_rows_with_indexed_text(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""CREATE TABLE job(id INTEGER PRIMARY KEY, state INT, owner INT, notes TEXT);
        CREATE INDEX job_notes ON job(notes); CREATE INDEX job_state ON job(state, notes); CREATE INDEX job_owner ON job(owner, notes);
        {format_series(200_000)} INSERT INTO job SELECT i, 1, 1, printf('%07d%{13 if is_control else 893}s', i, '') FROM series"""
    )
    (fleet.root / "base.db").unlink()
    fleet.add_devices("a")
    fleet.execute_sql("a", "DELETE FROM job WHERE id > 1")
    fleet.run_command("sync", "a", expected_code=None)
    server = fleet.servers["hq"]
    wait_until(
        lambda: server.poll() is not None or fleet.query_rows("hq", "SELECT max(id) FROM job") == [(1,)],
        "hq merges or exits",
        timeout_s=180,
    )
    check_true(
        server.poll() is None,
        f"serve exited with exit_code={server.poll()}: {(fleet.root / 'hq.log').read_text().splitlines()[-1]}",
    )


run_scenario(delete_rows_with_indexed_text)
