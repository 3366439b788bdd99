#!/usr/bin/env python3
"""P1, P7: a restored only depot regains a laptop's own edit that no log has, and `sync` succeeds without `recover`."""

from functools import partial

from restored_only_depot_needs_recover import sync_with_restored_depot
from fleet import run_scenario

run_scenario(partial(sync_with_restored_depot, author="a"))
