#!/usr/bin/env python3
"""P2, M2: a late DELETE must not remove rows that were inserted again after it, also after a full temporary directory.

A laptop deletes all pages offline. Headquarters inserts them again a day later, and the depot `reader` collects
those timestamps. Trigger: its temporary directory is full while it restores them. The control leaves it free.
The script mounts a tmpfs in a mount namespace of its own, which needs root.
"""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks
from support.sync_processes import format_series, read_log, stop_server

HISTORY_OPTION = f"-Dsyncline.history.depotMillis={10 * DAY_S * 1000}"
ROW_COUNT = 20_000
ROWS_SQL = f"{format_series(ROW_COUNT)} REPLACE INTO page SELECT printf('%06d%.200c', value, 'k'), '{{}}' FROM series"
COUNT_QUERY = "SELECT count(*) FROM page"
SECOND_COUNT_QUERY = f"{COUNT_QUERY} WHERE title = 'second'"
HELD_QUERY = "SELECT quarantined_edit_count FROM syncline_status"
MARKER_QUERY = "SELECT 1 FROM job WHERE note = 'marker'"


def merge_late_deletes(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(
        f"{JOB_SCHEMA_SQL} CREATE TABLE page(url TEXT PRIMARY KEY, title TEXT); {ROWS_SQL.format('first')}"
    )
    fleet.add_devices("late")
    fleet.add_depot("reader")
    clocks.execute_sql("late", "DELETE FROM page; INSERT INTO job(note) VALUES ('marker')")
    clocks.advance_time(DAY_S)
    clocks.execute_sql("hq", "DELETE FROM page;" + ROWS_SQL.format("second"))
    wait_until(lambda: fleet.query_rows("reader", SECOND_COUNT_QUERY) == [(ROW_COUNT,)], "the reader merges the pages")
    for site in "reader", "hq":
        stop_server(fleet, site)
    clocks.advance_time(21 * DAY_S)
    fleet.start_server("hq")

    directory = fleet.root / "temporary"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", directory], check=True)
    try:
        environment = clocks.get_environment("reader") | {"SQLITE_TMPDIR": str(directory), "JAVA_OPTS": HISTORY_OPTION}
        Fleet.start_server(fleet, "reader", environment=environment)
        clocks.execute_sql("reader", "INSERT INTO job(note) VALUES ('unrelated')")
        wait_until(lambda: fleet.get_status("reader")["collected_before_time"] is not None, "the reader collects", 120)
        with contextlib.suppress(OSError):
            (directory / "filler").write_bytes(bytes(1 if is_control else 101 << 20))
        fleet.sync_device("late")
        wait_until(
            lambda: "full" in read_log(fleet, "reader") or bool(fleet.query_rows("reader", MARKER_QUERY)),
            "the reader fails or merges",
        )
        (directory / "filler").unlink()
        wait_until(lambda: bool(fleet.query_rows("reader", MARKER_QUERY)), "the reader merges the late edits", 120)
        wait_until(lambda: fleet.query_rows("reader", HELD_QUERY) == [(0,)], "the reader holds no edit")
    finally:
        print(read_log(fleet, "reader")[-1500:])
        subprocess.run(["umount", "--lazy", directory], check=True)
    counts = [fleet.query_rows(site, COUNT_QUERY)[0][0] for site in ("hq", "reader")]
    check_equal(counts, [ROW_COUNT, ROW_COUNT], "pages at headquarters and on the reader")


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_scenario(merge_late_deletes)
