#!/usr/bin/env python3
"""B3, P6: a restored row clock shows no value of a held UPDATE before the rest."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--held-value")
runpy.run_path(str(Path(__file__).resolve().parents[1] / "restore/restored_clock_blocks_transform.py"))
