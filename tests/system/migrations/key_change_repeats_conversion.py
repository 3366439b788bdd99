#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-14: a migration gives plain SQLite's result, or is refused or reported.

Trigger: a file converts a local total to cents, and then converts the prices in a rebuild that changes the key's type.
An UPDATE trigger maintains the total; SQLite does not fire it. The control drops it explicitly.
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from local_objects.kept_trigger_repeats_conversion import convert_prices
from fleet import run_scenario


run_scenario(partial(convert_prices, changes_key=True))
