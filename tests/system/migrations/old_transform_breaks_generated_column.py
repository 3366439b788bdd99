#!/usr/bin/env python3
"""B9: a laptop applies a transform that 0.2.0 published although a generated column rejects its late value."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from upgrade.transform_default_breaks_generated_column import transform_generated_input


run_scenario(partial(transform_generated_input, release="0.2.0"))
