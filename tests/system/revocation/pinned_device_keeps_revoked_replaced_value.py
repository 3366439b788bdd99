#!/usr/bin/env python3
"""P8: a pinned laptop must lose a revoked depot's value although the pin holds the fleet's later write of it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from revocation.pinned_device_keeps_revoked_dropped_value import rebuild_pinned_laptop
from fleet import run_scenario

run_scenario(lambda fleet, is_control: rebuild_pinned_laptop(fleet, is_control, is_replaced=True))
