#!/usr/bin/env python3
"""MERGE-6, SCHEMA-7: local triggers fire for edits that precede a key change.

Headquarters edits a table and then recomputes its key. A laptop gets both in one sync; the control syncs in between.
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from local_objects.key_change_leaves_local_table_stale import change_key_after_edits


run_scenario(partial(change_key_after_edits, columns="lower(id), notes"))
