#!/usr/bin/env python3
"""CLIENT-2 (docs/command-line.md, SQL): the shell runs each entered statement, or reports an error.

Trigger: pasted text starts with .tables or .schema, and has statements on the following lines.
The control pastes only the statement.
"""

import os
import pty
import select
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.recovery import JOB_SQL


def run_shell(fleet: Fleet, site: str, text: str) -> str:
    """Send `text` and .quit to the shell of `site` on a pseudoterminal, and return its output."""
    master, slave = pty.openpty()
    process = subprocess.Popen(
        [fleet.launcher, "sql", fleet.root / site],
        stdin=slave,
        stdout=slave,
        stderr=slave,
        env=os.environ | {"TERM": "xterm"},
    )
    output = bytearray()

    def read_prompt_count() -> int:
        while select.select([master], [], [], 0)[0]:
            output.extend(os.read(master, 65536))
        return output.count(b"\x1b[?2004h")  # Each prompt enables bracketed paste.

    try:
        wait_until(lambda: read_prompt_count() >= 1, "the first prompt")
        os.write(master, text.encode() + b"\r")
        wait_until(lambda: read_prompt_count() >= 2, "the second prompt")
        os.write(master, b".quit\r")
        process.wait(60)
        return output.decode()
    finally:
        process.kill()
        os.close(master)
        os.close(slave)


def paste_statements(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    text = ("" if is_control else ".tables\r") + "UPDATE job SET price = 99 WHERE id = 1;"
    if "error" not in run_shell(fleet, "laptop", f"\x1b[200~{text}\x1b[201~"):
        check_equal(fleet.query_rows("laptop", "SELECT price FROM job WHERE id = 1"), [(99,)], "price without an error")


run_scenario(paste_statements)
