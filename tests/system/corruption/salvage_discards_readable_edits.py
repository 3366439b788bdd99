#!/usr/bin/env python3
"""P1, OPS-7: an outbox page of the last of 100 unsent transactions is damaged. The 99 readable ones must be sent."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, corrupt_page, format_series, try_sync
from fleet import Fleet, check_equal, run_scenario

COUNT_SQL = "SELECT count(*) FROM job WHERE state = 'early'"


def salvage_damaged_outbox(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    fleet.run_command(
        "sql", "a", "".join(f"BEGIN; INSERT INTO job VALUES ({key}, 'early', 0); COMMIT;" for key in range(101, 200))
    )
    fleet.run_command("sql", "a", format_series(2000) + "INSERT INTO job SELECT 1000 + value, 'late', 0 FROM series")
    if not is_control:  # The trigger: the third leaf page from the end.
        corrupt_page(
            fleet,
            "a",
            "SELECT pageno FROM dbstat WHERE name = '_syncline_outbox' AND pagetype = 'leaf' "
            "ORDER BY path DESC LIMIT 1 OFFSET 2",
        )
    for site in "a", "a", "b":
        try_sync(fleet, site)
    if (fleet.root / "a/corrupt-1").exists():
        result = fleet.run_command("export", "a/corrupt-1", fleet.root / "unsent.sql", expected_code=None)
        print(f"export corrupt-1: exit {result.returncode}: {result.stdout} {result.stderr}")
    check_equal([fleet.query_rows(site, COUNT_SQL)[0][0] for site in ("a", "b")], [99, 99], "early jobs at a and b")


run_scenario(salvage_damaged_outbox)
