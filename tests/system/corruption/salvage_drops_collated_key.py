#!/usr/bin/env python3
"""OPS-7: a corrupt data.db is replaced. A local table indexed by an application's collation must keep its rows."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from corruption.salvage_drops_collated_table import replace_file_with_collation
from fleet import run_scenario


run_scenario(partial(replace_file_with_collation, column_sql="body TEXT UNIQUE"))
