#!/usr/bin/env python3
"""OPS-2: 'backup' copies a site with its unsent edits.

Trigger: 'restore' has deferred an edit because the first backup has drift. Before 'repair' the offline laptop is backed up
again, and that backup is restored on a new disk. In the control the first backup has no drift.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from support.recovery import restore_second_backup

run_scenario(lambda fleet, is_control: restore_second_backup(fleet, is_control, is_repaired_first=False))
