#!/usr/bin/env python3
"""P5: edits that the driver or an offline watcher has anchored get their true times, whatever the clock does.

Each history writes two rows on the laptop a. The laptop b writes row 1 ten minutes earlier and row 2 ten minutes later,
so an edit of a that is misdated in either direction changes the result. The control uses only the driver.
"""

import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, HOUR_S, JOB_SCHEMA_SQL, MINUTE_S, MachineClocks, run_sync, start_watch
from fleet import Fleet, get_free_address, run_scenario, wait_until

HEARTBEAT_S = 1


def step_forward_twice(clocks: MachineClocks, commit_edits: Callable[[], None]) -> None:
    clocks.set_clock_error("a", HOUR_S)
    commit_edits()
    clocks.advance_time(4 * HOUR_S)
    clocks.set_clock_error("a", 2 * HOUR_S)
    run_sync(clocks.fleet, "a", expected_code=3)


def correct_clock_before_edit(clocks: MachineClocks, commit_edits: Callable[[], None]) -> None:
    clocks.set_clock_error("a", 2 * HOUR_S)
    run_sync(clocks.fleet, "a", expected_code=3)
    clocks.advance_time(3 * DAY_S)
    clocks.set_clock_error("a", 0)
    commit_edits()


def boot_with_error_after_edit(clocks: MachineClocks, commit_edits: Callable[[], None]) -> None:
    clocks.advance_time(12 * HOUR_S)
    commit_edits()
    clocks.advance_time(DAY_S)
    clocks.reboot_machine("a", 2 * HOUR_S)
    clocks.fleet.run_command("status", "a", expected_code=None)


def correct_unrefused_error_late(clocks: MachineClocks, commit_edits: Callable[[], None]) -> None:
    clocks.reboot_machine("a", 40 * MINUTE_S)
    commit_edits()
    clocks.advance_time(3 * HOUR_S)


def execute_beside_watcher(clocks: MachineClocks, site: str, sql: str) -> None:
    """Run `sql` in a plain client while `sync --watch` reaches no depot, and kill the watcher."""
    log_file = clocks.fleet.root / f"{site}.log"
    log_file.write_bytes(b"")
    start_watch(clocks, site, "absent")
    wait_until(lambda: clocks.fleet.addresses["absent"] in log_file.read_text(), "the watcher reports its depot")
    time.sleep(3 * HEARTBEAT_S)
    clocks.execute_sql(site, sql)
    time.sleep(3 * HEARTBEAT_S)
    clocks.fleet.kill_server(site)


def run_histories(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.addresses["absent"] = get_free_address()
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    histories = step_forward_twice, correct_clock_before_edit, boot_with_error_after_edit, correct_unrefused_error_late
    for execute_sql in [MachineClocks.execute_with_driver] + ([] if is_control else [execute_beside_watcher]):
        for run_history in histories:
            name = f"{run_history.__name__} with {execute_sql.__name__}"

            def commit_edits() -> None:
                clocks.execute_sql("b", f"UPDATE job SET note = 'b: {name}' WHERE id = 1")
                clocks.advance_time(10 * MINUTE_S)
                execute_sql(clocks, "a", f"UPDATE job SET note = 'a: {name}'")
                clocks.advance_time(10 * MINUTE_S)
                clocks.execute_sql("b", f"UPDATE job SET note = 'b: {name}' WHERE id = 2")

            run_history(clocks, commit_edits)
            clocks.set_clock_error("a", 0)
            fleet.sync_all()
            fleet.check_all_devices("SELECT note FROM job", [(f"a: {name}",), (f"b: {name}",)])


run_scenario(run_histories)
