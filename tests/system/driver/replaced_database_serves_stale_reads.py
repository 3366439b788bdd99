#!/usr/bin/env python3
"""P4, OPS-6: after data.db was replaced, a pooled connection must fail or read the site's own later commit.

Trigger: data.db is deleted and embedded sync fetches it again, while an idle connection stays open.
The control deletes nothing.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, SetupError, check_true, run_scenario


def read_through_earlier_connection(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5)")
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application:
        call_application("open")
        call_application("connect", "pooled", "")
        call_application("execute", "pooled", "SELECT price FROM job")
        if not is_control:
            for file in (fleet.root / "a").glob("data.db*"):
                file.unlink()
        call_application("syncOnce")
        call_application("connect", "new", "")
        if call_application("execute", "new", "UPDATE job SET price = 9") != "1":
            raise SetupError("the UPDATE on the new connection failed")
        time.sleep(3)
        reply = call_application("execute", "pooled", "SELECT price FROM job")
    check_true(reply == "[[9]]" or reply.startswith("ERROR"), f"read {reply} after the process committed price=9")


run_scenario(read_through_earlier_connection)
