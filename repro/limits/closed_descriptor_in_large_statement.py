#!/usr/bin/env python3
"""P1: like closed_descriptor_in_statement.py, but the statement writes more than the driver keeps in memory."""

from functools import partial

from closed_descriptor_in_statement import read_files_in_statement
from fleet import run_scenario

run_scenario(partial(read_files_in_statement, byte_count=80_000_000))
