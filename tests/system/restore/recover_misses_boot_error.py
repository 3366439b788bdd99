#!/usr/bin/env python3
"""P5: an unsent edit of a laptop that booted fast must win nothing through a snapshot file older than the error."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from support.clocks import recover_old_snapshot

run_scenario(lambda fleet, is_control: recover_old_snapshot(fleet, is_control, boots_with_error=True))
