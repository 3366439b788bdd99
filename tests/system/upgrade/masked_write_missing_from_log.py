#!/usr/bin/env python3
"""L4, P12, U1: like write_that_previous_release_masked.py, and at the upgrade the log no longer has the writes."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from upgrade.write_that_previous_release_masked import mask_writes

run_scenario(partial(mask_writes, deletes_log=True))
