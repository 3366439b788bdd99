#!/usr/bin/env python3
"""P9, CONFLICT-1: a restored laptop lists a regained write that has lost, also after it has sealed a later edit."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--new-edit")
runpy.run_path(str(Path(__file__).resolve().parents[1] / "conflicts/regained_write_after_winner_unlisted.py"))
