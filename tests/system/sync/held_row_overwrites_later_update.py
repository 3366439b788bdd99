#!/usr/bin/env python3
"""P1, sites.md: a later edit supersedes a held value, and `compare --keep site` keeps that edit.

Trigger: a device that still has the row updates it, and the holder receives the UPDATE before `compare --keep site`.
In the control, the UPDATE follows that command.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import update_held_row
from fleet import run_scenario

run_scenario(update_held_row)
