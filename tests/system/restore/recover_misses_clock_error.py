#!/usr/bin/env python3
"""P5: an unsent edit under a fast clock must win nothing through a snapshot file that is older than the clock's error."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from support.clocks import recover_old_snapshot

run_scenario(lambda fleet, is_control: recover_old_snapshot(fleet, is_control, boots_with_error=False))
