#!/usr/bin/env python3
"""P9: a returning laptop saves during its snapshot download; the write that it replaces unseen is listed."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import (
    DAY_S,
    JOB_SCHEMA_SQL,
    LOST_VALUE_SQL,
    NOTE_SQL,
    PHOTO_SCHEMA_SQL,
    Proxy,
    create_backlog,
    create_clocks,
    run_sync,
)
from fleet import Fleet, SetupError, check_equal, run_scenario, wait_until

SAVE_SQL = "UPDATE job SET note = 'b' WHERE id = 1 AND note = 'new'"


def save_during_download(fleet: Fleet, is_control: bool) -> None:
    clocks = create_clocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    clocks.advance_time(DAY_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'a' WHERE id = 1")
    for _ in range(3):
        run_sync(fleet, "a")
        clocks.advance_time(DAY_S)

    clocks.advance_time(17 * DAY_S)
    create_backlog(clocks, "a")
    run_sync(fleet, "a")
    clocks.execute_sql("b", "UPDATE job SET note = 'offline work' WHERE id = 2")
    if is_control:
        clocks.execute_sql("b", SAVE_SQL)
    proxy = Proxy(fleet.addresses["hq"], bytes_per_s=600_000)
    fleet.addresses["proxy"] = proxy.address
    with ThreadPoolExecutor(1) as executor:
        sync_result = executor.submit(run_sync, fleet, "b", "proxy")
        wait_until(lambda: proxy.downloaded_byte_count > 100_000, "the snapshot download starts")
        if not is_control:
            clocks.execute_sql("b", SAVE_SQL)  # The trigger.
        proxy.bytes_per_s = 0
    fleet.sync_all()
    if not sync_result.result()["is_snapshot_loaded"] or fleet.query_rows("a", NOTE_SQL) != [("b",)]:
        raise SetupError("the save did not precede a snapshot load")
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [("a",)], "conflicts of a")


run_scenario(save_during_download)
