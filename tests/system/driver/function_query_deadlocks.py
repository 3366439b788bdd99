#!/usr/bin/env python3
"""An application's SQL function can run a query while another thread uses the connection, as in sqlite-jdbc.

The driver's own timer for the write lock is such a thread. The control starts no other thread.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.java_clients import run_java


def query_in_function(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1), (2), (3)")
    output = run_java("QueryInFunction", fleet.root / HEADQUARTERS, not is_control)
    check_equal(output["result"], "9", "the sum of the function's results")


run_scenario(query_in_function)
