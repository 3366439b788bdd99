#!/usr/bin/env python3
"""B2, P2: a STORED column that reads JSON with escapes is refused, or equal on all sites.

The control uses values on which the SQLite versions agree. Python's sqlite3 module must use SQLite 3.40.
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from migrations.affinity_conversion_diverges import compare_generated_values

CASES = {
    "escaped_key": ("TEXT", "TEXT AS (input ->> 'a')", r'{"\u0061":"x"}', '{"a":"x"}'),
    "escaped_nul": ("TEXT", "TEXT AS (input ->> 'a')", r'{"a":"x\u0000y"}', '{"a":"xy"}'),
}

run_scenario(partial(compare_generated_values, cases=CASES))
