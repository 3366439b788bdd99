#!/usr/bin/env python3
"""B1, QUARANTINE-3: a late value of a dropped column is listed if the migration's UPDATE does not copy it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.sample_schemas import CUSTOMER_SCHEMA, DROP_MOBILE, FILL_PHONE


def write_dropped_input(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(CUSTOMER_SCHEMA)
    fleet.add_devices("a", "b")
    fleet.publish_migration(DROP_MOBILE if is_control else FILL_PHONE + DROP_MOBILE)
    fleet.sync_device("b")
    fleet.execute_sql("a", "UPDATE customer SET mobile = '0171' WHERE id = 1")
    fleet.sync_all()
    statuses = {site: fleet.get_status(site) for site in ("a", "b", "hq")}
    counts = {site: status["dropped_value_count"] + status["conflict_count"] for site, status in statuses.items()}
    check_true(
        counts["hq"] > 0,
        f"'0171' is not in {fleet.query_rows('hq', 'SELECT * FROM customer')}; listed values by site: {counts}",
    )


run_scenario(write_dropped_input)
