#!/usr/bin/env python3
"""Photos that a laptop inserts and deletes while offline are neither uploaded nor sent to other laptops.

Trigger: the photos exceed one batch. In the control there is one photo.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.clocks import run_sync

MAX_BYTE_COUNT = 100_000


def discard_photos_offline(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE photo(id INTEGER PRIMARY KEY, image BLOB)")
    fleet.add_devices("ana", "ben")
    for _ in range(1 if is_control else 10):
        fleet.execute_sql("ana", "INSERT INTO photo(image) VALUES (randomblob(500000))")
    fleet.execute_sql("ana", "DELETE FROM photo")
    byte_counts = run_sync(fleet, "ana")["sent_byte_count"], run_sync(fleet, "ben")["received_byte_count"]
    check_true(max(byte_counts) <= MAX_BYTE_COUNT, f"the sent and received {byte_counts=} exceed {MAX_BYTE_COUNT=}")


run_scenario(discard_photos_offline)
