#!/usr/bin/env python3
"""B2, P7: two valid edits of one row converge, and their authors' later edits arrive.

--generated uses a STRICT table's generated column instead of a partial index.
--adopt creates the table before `init`, which refuses it, instead of in a migration.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario

INDEX_SQL = """CREATE TABLE report(id INTEGER PRIMARY KEY, format TEXT, body TEXT);
    CREATE INDEX report_meter ON report(json_extract(body, '$.meter')) WHERE format = 'json';"""
GENERATED_SQL = """CREATE TABLE report(id INTEGER PRIMARY KEY, hours REAL, rate INTEGER,
    cents INTEGER AS (hours * rate) STORED) STRICT;"""


def merge_valid_edits(fleet: Fleet, is_control: bool) -> None:
    report_sql, uses_migration = GENERATED_SQL if "--generated" in sys.argv else INDEX_SQL, "--adopt" not in sys.argv
    try:
        fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);" + ("" if uses_migration else report_sql))
        if uses_migration:
            fleet.publish_migration(report_sql)
    except SetupError as error:
        allows_refusal = not uses_migration or report_sql == GENERATED_SQL  # The default case must reach the merge.
        if allows_refusal and ("raises an error on some values" in str(error) or "the STRICT type" in str(error)):
            return  # A refusal of the schema keeps the promise.
        raise
    fleet.execute_sql(
        "hq", "INSERT INTO report VALUES " + ("(1, 'text', 'draft')" if report_sql == INDEX_SQL else "(1, 2, 100)")
    )
    fleet.add_devices("a", "b")
    fleet.sync_all()
    edits = [
        ("a", """UPDATE report SET format = 'json', body = '{"meter":7}'"""),
        ("b", "UPDATE report SET body = 'second draft'"),
    ]
    if report_sql == GENERATED_SQL:  # The trigger: 2.5 * 101 is no integer.
        edits = [
            ("a", "UPDATE report SET hours = 2.5"),
            ("b", f"UPDATE report SET rate = {102 if is_control else 101}"),
        ]
    for site, sql in reversed(edits) if is_control else edits:  # The trigger: they merge to ('json', 'second draft').
        fleet.execute_sql(site, sql)
        fleet.run_command("sync", site, expected_code=None)
    fleet.execute_sql("a", "INSERT INTO job VALUES (1)")
    fleet.execute_sql("b", "INSERT INTO job VALUES (2)")
    codes = [fleet.run_command("sync", site, expected_code=None).returncode for site in "ababab"]
    jobs = {site: fleet.query_rows(site, "SELECT id FROM job") for site in ("hq", "a", "b")}
    check_equal(jobs, dict.fromkeys(jobs, [(1,), (2,)]), f"jobs after syncs with exit codes {codes}")


run_scenario(merge_valid_edits)
