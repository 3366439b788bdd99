#!/usr/bin/env python3
"""command-line.md ("Ctrl-C to cancel a statement"): a DELETE that is cancelled while it waits for the write lock must not run.

With --shell it uses Ctrl-C in `syncline sql`; otherwise Statement.cancel(). The control uses plain sqlite-jdbc.
"""

import os
import pty
import select
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import run_java
from fleet import Fleet, run_scenario


def cancel_in_shell(fleet: Fleet) -> None:
    process_id, terminal = pty.fork()
    if process_id == 0:
        os.execve(fleet.launcher, [fleet.launcher, "sql", fleet.root / "a"], os.environ | {"TERM": "xterm"})

    def send_input(text: bytes, wait_s: float) -> None:
        os.write(terminal, text)
        time.sleep(wait_s)
        if select.select([terminal], [], [], 0)[0]:
            print(os.read(terminal, 65536))

    send_input(b"", 6)
    with fleet.open_database("a") as holder:
        holder.execute("BEGIN IMMEDIATE")
        send_input(b"DELETE FROM job;\r", 2)
        for _ in range(3):
            send_input(b"\x03", 1)
        holder.execute("COMMIT")
    send_input(b"", 2)
    os.write(terminal, b".quit\r")
    os.waitpid(process_id, 0)


def cancel_write(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, title); INSERT INTO job VALUES (1, 'a'), (2, 'b')"
    )
    fleet.add_devices("a", "b")
    if is_control:
        run_java("CancelWrite", f"jdbc:sqlite:{fleet.root / 'a/data.db'}?busy_timeout=60000")
    elif "--shell" in sys.argv:
        cancel_in_shell(fleet)
    else:
        run_java("CancelWrite", f"jdbc:syncline:{fleet.root / 'a'}")
    fleet.sync_all()
    fleet.check_all_devices("SELECT count(*) FROM job", [(2,)])


run_scenario(cancel_write)
