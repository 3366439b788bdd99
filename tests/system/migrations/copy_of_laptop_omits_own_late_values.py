#!/usr/bin/env python3
"""A laptop lists its late values that a file drops or replaces, also if a copy of it has synced later ones (P11, L2).

Trigger: the copy syncs an edit of another row before the migration.
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from copy_of_laptop_loses_late_values_unlisted import sync_found_laptop
from fleet import run_scenario

run_scenario(partial(sync_found_laptop, listing_sites=("ana",)))
