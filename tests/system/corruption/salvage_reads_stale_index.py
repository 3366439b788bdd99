#!/usr/bin/env python3
"""P1: the replacement of a corrupt file reads a WITHOUT ROWID table from its own pages, not from a damaged index."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import corrupt_table

TAG_SQL = """
CREATE TABLE local_tag(job_id INTEGER, tag TEXT, PRIMARY KEY(job_id, tag)) WITHOUT ROWID;
CREATE INDEX local_tag_name ON local_tag(tag);
INSERT INTO local_tag VALUES (1, 'old');
"""
INDEX_PAGE_SQL = (
    "SELECT (rootpage - 1) * page_size, page_size FROM sqlite_schema, pragma_page_size WHERE name = 'local_tag_name'"
)


def salvage_table_with_stale_index(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new')")
    fleet.add_devices("a")
    fleet.execute_sql("a", TAG_SQL)
    [(index_offset, page_size)] = fleet.query_rows("a", INDEX_PAGE_SQL)
    path = fleet.root / "a/data.db"
    stale_page = path.read_bytes()[index_offset : index_offset + page_size]
    fleet.execute_sql("a", "DELETE FROM local_tag; INSERT INTO local_tag VALUES (1, 'urgent'), (2, 'billed')")
    corrupt_table(fleet, "a", "job")
    if not is_control:  # The trigger: a lost write of the index page.
        with open(path, "r+b") as database_file:
            database_file.seek(index_offset)
            database_file.write(stale_page)
    fleet.execute_sql(HEADQUARTERS, "UPDATE job SET state = 'done'")
    for _ in range(3):
        fleet.run_command("sync", "a", expected_code=None)
    check_equal(fleet.query_rows("a", "SELECT state FROM job"), [("done",)], "job")
    check_equal(
        fleet.query_rows("a", "SELECT * FROM local_tag ORDER BY job_id"), [(1, "urgent"), (2, "billed")], "local_tag"
    )


run_scenario(salvage_table_with_stale_index)
