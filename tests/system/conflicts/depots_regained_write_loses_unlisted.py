#!/usr/bin/env python3
"""P9: a depot lists its own write that loses to one whose author had never received it.

Headquarters writes, cleo pulls the write, and headquarters loses its disk and is restored. Ben then writes the column.
Trigger: two weeks pass before that, and cleo relays the lost write afterwards. In the control no time passes.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, LOST_VALUE_SQL, NOTE_SQL, MachineClocks
from support.clocks import collect_row_clocks, stop_server
from support.row_history import sync_until_note


def lose_regained_write(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("ben", "cleo")
    fleet.sync_all()
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", "hq", backup_file)
    clocks.execute_sql("hq", "BEGIN; UPDATE job SET note = 'hq' WHERE id = 1; INSERT INTO job VALUES (9, ''); COMMIT")
    sync_until_note(fleet, "cleo", "hq")
    stop_server(fleet, "hq")
    shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", backup_file)
    fleet.start_server("hq")
    if not is_control:
        for _ in range(8):  # A step of over two days would count as an offline period of headquarters.
            clocks.advance_time(DAY_S * 7 // 4)
            clocks.execute_sql("hq", "INSERT INTO job(note) VALUES ('unrelated')")
            fleet.sync_device("ben")
        collect_row_clocks(clocks, "ben")
    if fleet.query_rows("ben", NOTE_SQL) != [("new",)]:
        raise SetupError("ben has received the write of hq")
    clocks.execute_sql("ben", "UPDATE job SET note = 'ben' WHERE id = 1")
    fleet.sync_device("ben")
    fleet.sync_device("cleo")
    wait_until(lambda: bool(fleet.query_rows("hq", "SELECT 1 FROM job WHERE id = 9")), "hq regains its transaction")
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("ben",)])
    check_equal(fleet.query_rows("hq", LOST_VALUE_SQL), [("hq",)], "the lost values that hq lists")


run_scenario(lose_regained_write)
