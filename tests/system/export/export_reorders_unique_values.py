#!/usr/bin/env python3
"""OPS-12: the script of 'export --unreplicated' must run on a site that has the rows that its author started from.

Trigger: one sealed batch frees a UNIQUE value, gives it to another row, and updates the first row again.
The control exports the same edits unsealed.
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from export.export_swaps_unique_values import replay_exported_edits
from fleet import run_scenario


run_scenario(partial(replay_exported_edits, assignment_sql="note = 'returned'", expected_row=(1, None, "returned")))
