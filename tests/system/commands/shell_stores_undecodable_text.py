#!/usr/bin/env python3
"""B1, B4: the shell must store the typed text or refuse it, as `sql` does for an argument and for standard input.

Trigger: the terminal sends ISO-8859-1. The control's terminal sends UTF-8.
"""

import os
import pty
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario


def type_update(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO customer VALUES (1, 'Mueller')"
    )
    master, slave = pty.openpty()
    command = [fleet.launcher, "sql", fleet.root / HEADQUARTERS]
    process = subprocess.Popen(command, stdin=slave, stdout=slave, stderr=slave, env=os.environ | {"TERM": "dumb"})
    try:
        os.write(master, "UPDATE customer SET name = 'Müller';\n.quit\n".encode("utf-8" if is_control else "latin-1"))
        process.wait(60)
    finally:
        process.kill()
        os.close(master)
        os.close(slave)
    [(name,)] = fleet.query_rows(HEADQUARTERS, "SELECT name FROM customer")
    check_true(name == "Müller" or (name == "Mueller" and not is_control), f"the shell stored name={name!a}")


run_scenario(type_update)
