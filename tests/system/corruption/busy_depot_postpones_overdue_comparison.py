#!/usr/bin/env python3
"""D7: a laptop that syncs repairs or lists a value that has been damaged for over four days, also at a busy depot.

Trigger: three other laptops are in rounds over slow links. The control has only two.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, PHOTO_SCHEMA_SQL, MachineClocks, start_watch
from support.row_history import flip_note_bit
from support.sync_processes import Proxy, try_sync

SLOW_DEVICES = "b", "c", "d"
DOWNLOAD_BYTES_PER_S = 8_000
BACKLOG_SQL = "UPDATE photo SET data = randomblob(4000000)"  # Its download takes over eight minutes.
ROUND_START_BYTE_COUNT = 48_000  # More than a handshake has.


def sync_at_busy_depot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", *SLOW_DEVICES)
    clocks.execute_sql("a", BACKLOG_SQL)
    fleet.sync_device("a")
    flip_note_bit(fleet, "a", "new")
    clocks.advance_time(5 * DAY_S)
    proxies = []
    for site in SLOW_DEVICES[:2] if is_control else SLOW_DEVICES:
        proxies.append(Proxy(fleet.addresses[HEADQUARTERS], download_rate=DOWNLOAD_BYTES_PER_S))
        fleet.addresses[f"{site}-proxy"] = proxies[-1].address
        start_watch(clocks, site, f"{site}-proxy")
    wait_until(
        lambda: all(proxy.byte_counts["download"] > ROUND_START_BYTE_COUNT for proxy in proxies),
        "the slow laptops are in their rounds",
    )
    try_sync(fleet, "a")
    notes = fleet.query_rows("a", NOTE_SQL)
    is_listed = bool(fleet.query_rows("a", "SELECT 1 FROM syncline_differences"))
    check_true(notes == [("new",)] or is_listed, f"site=a shows {notes=}, and lists no difference")


run_scenario(sync_at_busy_depot)
