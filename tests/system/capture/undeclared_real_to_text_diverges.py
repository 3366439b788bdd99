#!/usr/bin/env python3
"""B2, P2: a STORED column that converts an undeclared real to text is refused, or equal on all sites.

The control uses values on which the SQLite versions agree. Python's sqlite3 module must use SQLite 3.40.
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from migrations.affinity_conversion_diverges import compare_generated_values

CASES = {
    "integer_column": ("INTEGER", "TEXT AS (input || ' h')", 0.1 + 0.2, 3),
    "json_number": ("TEXT", "TEXT AS (input ->> 'hours')", '{"hours":0.30000000000000004}', '{"hours":3}'),
}

run_scenario(partial(compare_generated_values, cases=CASES))
