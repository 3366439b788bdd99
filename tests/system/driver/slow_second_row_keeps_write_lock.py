#!/usr/bin/env python3
"""A4: like long_query_keeps_write_lock.py, but the query returns its first row at once."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from driver.long_query_keeps_write_lock import REPORT_SQL, save_beside_report
from fleet import run_scenario

run_scenario(partial(save_beside_report, report_sql="SELECT 0 UNION ALL " + REPORT_SQL))
