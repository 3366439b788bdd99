#!/usr/bin/env python3
"""P1: like closed_descriptor_in_statement.py, but the statement writes more than the driver keeps in memory."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from driver.closed_descriptor_in_statement import read_files_in_statement
from fleet import run_scenario

run_scenario(partial(read_files_in_statement, byte_count=80_000_000))
