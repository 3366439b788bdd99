#!/usr/bin/env python3
"""B2, P2: a STORED column with arithmetic on undeclared text is refused, or equal on all sites.

The control uses values on which the SQLite versions agree. Python's sqlite3 module must use SQLite 3.40.
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from migrations.affinity_conversion_diverges import compare_generated_values

CASES = {
    "untyped_column": ("", "REAL AS (input * 2)", "1.13374838", "1.5"),
    "json_string": ("TEXT", "REAL AS (input ->> 'lat')", '{"lat":"1.13374838"}', '{"lat":"1.5"}'),
}

run_scenario(partial(compare_generated_values, cases=CASES))
