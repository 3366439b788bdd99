#!/usr/bin/env python3
"""P6, X6: `repair` replicates all or none of a transaction that capture missed.

Trigger: it sets one row's value to NULL, which a rebuild explains too. In the control it writes another number.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_open_promise, run_scenario
from support.recovery import JOB_SQL, REBUILD_SQL, run_repair

PRICES_SQL = "SELECT price FROM job WHERE id <= 2 ORDER BY id"


def repair_missed_transaction(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + "INSERT INTO job VALUES (3, 'new', 30), (4, 'new', 40), (5, 'new', 50);")
    fleet.add_devices("ana", "ben")
    initial_prices = fleet.query_rows("ana", PRICES_SQL)
    fleet.execute_sql("ana", REBUILD_SQL)
    fleet.execute_sql("ana", f"UPDATE job SET price = iif(id = 1, {5 if is_control else 'NULL'}, 77) WHERE id <= 2")
    written_prices = fleet.query_rows("ana", PRICES_SQL)
    result = run_repair(fleet, "ana", "the schema change explains the differences too")
    check_equal(result.returncode, 0 if is_control else 1, "exit code of repair")
    if not is_control:
        kept_prices = fleet.query_rows("ana", PRICES_SQL.replace("job", "local_unverified_job"))
        check_equal(kept_prices, written_prices, "the prices in local_unverified_job")
    fleet.sync_all()
    prices = fleet.query_rows("ben", PRICES_SQL)
    check_open_promise(prices in (initial_prices, written_prices), f"site=ben shows a part of the UPDATE: {prices=}")


run_scenario(repair_missed_transaction)
