#!/usr/bin/env python3
"""P1, P7: a restored only depot regains a laptop's own edit that no log has, and `sync` succeeds without `recover`."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from restore.restored_only_depot_needs_recover import sync_with_restored_depot
from fleet import run_scenario

run_scenario(partial(sync_with_restored_depot, author="a"))
