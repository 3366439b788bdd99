#!/usr/bin/env python3
"""SCHEMA-5: like reseed_ignores_merged_counter.py, but 0.2.0 has created the table."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from upgrade.reseed_in_steps_gets_other_keys import reseed_in_steps


run_scenario(partial(reseed_in_steps, keyword="AUTOINCREMENT", release="0.2.0"))
