#!/usr/bin/env python3
"""B2, P7: two valid edits whose merged product exceeds 64 bits do not block their authors' later edits.

The control's product fits in 64 bits.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

MIGRATION = """CREATE TABLE line(id INTEGER PRIMARY KEY, quantity INTEGER, price INTEGER,
    total INTEGER AS (quantity * price) STORED, code ANY) STRICT;"""


def merge_large_factors(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    fleet.publish_migration(MIGRATION)
    fleet.execute_sql("hq", "INSERT INTO line VALUES (1, 1, 1, NULL)")
    fleet.add_devices("a", "b")
    factor, total = (4_000, 16_000_000) if is_control else (4_000_000_000, 1.6e19)
    fleet.execute_sql("a", f"UPDATE line SET quantity = {factor}, code = '007'")
    fleet.execute_sql("b", f"UPDATE line SET price = {factor}")
    for job_id, site in enumerate("ab", 1):
        fleet.run_command("sync", site, expected_code=None)
        fleet.execute_sql(site, f"INSERT INTO job VALUES ({job_id})")
    exit_codes = [fleet.run_command("sync", site, expected_code=None).returncode for site in "abab"]
    jobs = {site: fleet.query_rows(site, "SELECT id FROM job") for site in ("hq", "a", "b")}
    check_equal(jobs, dict.fromkeys(jobs, [(1,), (2,)]), f"jobs after syncs with exit_codes={exit_codes}")
    fleet.add_devices("c")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM line", [(1, factor, factor, total, "007")])
    fleet.run_command("compare", "a")
    fleet.execute_sql("c", "UPDATE line SET price = 2")
    fleet.sync_all()
    fleet.publish_migration("ALTER TABLE line ADD note TEXT;")
    fleet.sync_all()
    fleet.check_all_devices("SELECT total, note FROM line", [(factor * 2, None)])
    fleet.check_all_devices("PRAGMA integrity_check", [("ok",)])


run_scenario(merge_large_factors)
