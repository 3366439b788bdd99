#!/usr/bin/env python3
"""B1, D1, X4, Y3: a `restore` over a depot keeps the edits that only its intact log has, or names their loss.

The `data.db` of the fleet's only depot is corrupt and later missing, and the operator restores its backup, as the runbook says.
Trigger: the author of an acknowledged edit has been stolen and revoked. In the control it pushes that edit again.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.sync_processes import JOB_SQL, corrupt_table, stop_server, try_sync

STATE_QUERY = "SELECT state FROM job WHERE id = 1"


def restore_only_depot(fleet: Fleet, is_control: bool) -> None:
    def restore_backup() -> str:
        return " ".join(fleet.run_command("restore", "hq", fleet.root / "hq.backup").stderr.split())

    def check_edit_spreads(site: str) -> None:
        fleet.start_server("hq")
        if is_control:
            fleet.sync_device("ana")
        wait_until(lambda: try_sync(fleet, site).returncode == 0, f"{site} syncs")
        check_equal(fleet.query_rows(site, STATE_QUERY), [("done",)], f"the state at {site=}")
        wait_until(lambda: fleet.query_rows("hq", STATE_QUERY) == [("done",)], "hq merges the edit again")

    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben", "cai")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.execute_sql("ana", "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.sync_device("ana")
    wait_until(lambda: fleet.query_rows("hq", STATE_QUERY) == [("done",)], "hq merges the edit")
    if not is_control:
        shutil.rmtree(fleet.root / "ana")
        fleet.run_command("revoke", "hq", "ana")
    stop_server(fleet, "hq")
    corrupt_table(fleet, "hq", "job")
    output = restore_backup()
    check_true("log.db" not in output, f"restore names no loss of the log: {output=}")
    check_edit_spreads("ben")

    stop_server(fleet, "hq")
    for file in (fleet.root / "hq").glob("data.db*"):
        file.unlink()
    restore_backup()
    check_edit_spreads("cai")

    stop_server(fleet, "hq")
    corrupt_table(fleet, "hq", "job")
    with open(fleet.root / "hq/log.db", "r+b") as log_file:
        log_file.write(bytes(100))
    for file in (fleet.root / "hq").glob("log.db-*"):
        file.unlink()
    output = restore_backup()
    check_true("only log.db has" in output, f"restore names the loss of a damaged log: {output=}")


run_scenario(restore_only_depot)
