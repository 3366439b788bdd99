#!/usr/bin/env python3
"""B9: a late DELETE does not remove a migration's new row after an earlier reseeding with fewer rows."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from migrations.earlier_reseeding_releases_keys import insert_after_earlier_reseeding


run_scenario(partial(insert_after_earlier_reseeding, other_rows_sql=", (2, 'bolt')"))
