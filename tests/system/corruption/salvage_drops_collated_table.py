#!/usr/bin/env python3
"""OPS-7: a corrupt data.db is replaced. An intact local table with an application's collation must keep its rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL, corrupt_table


def replace_file_with_collation(fleet: Fleet, is_control: bool, column_sql: str = "body TEXT") -> None:
    def compare_text(left: str, right: str) -> int:
        return (left > right) - (left < right)

    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    with fleet.open_database("a") as connection:
        connection.create_collation("LOCALIZED", compare_text)
        connection.execute(f"CREATE TABLE local_draft({column_sql} COLLATE {'NOCASE' if is_control else 'LOCALIZED'})")
        connection.execute("INSERT INTO local_draft VALUES ('report')")
    corrupt_table(fleet, "a", "job")
    fleet.sync_all()
    fleet.check_all_devices("SELECT name FROM sqlite_schema WHERE name = 'local_draft'", [("local_draft",)])
    with fleet.open_database("a") as connection:
        connection.create_collation("LOCALIZED", compare_text)
        rows = connection.execute("SELECT body, (SELECT count(*) FROM job) FROM local_draft").fetchall()
    check_equal(rows, [("report", 2)], "a: local_draft and the number of jobs")


if __name__ == "__main__":
    run_scenario(replace_file_with_collation)
