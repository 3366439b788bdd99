#!/usr/bin/env python3
"""B9, COLLECT-2: a laptop on an old schema version keeps inserting a row and updating the previous one. Others'
rounds complete."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from collection.old_version_writer_fails_sync import update_row_continuously
from fleet import run_scenario

EDIT_SQL = """
BEGIN IMMEDIATE;
UPDATE job SET reading = 1 WHERE id = {job_id};
INSERT INTO job(id, reading) VALUES ({job_id} + 1, 0);
COMMIT;
"""

run_scenario(partial(update_row_continuously, edit_sql=EDIT_SQL))
