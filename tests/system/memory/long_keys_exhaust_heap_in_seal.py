#!/usr/bin/env python3
"""P7: no edit stops sync.

Trigger: one transaction inserts rows whose keys together exceed the heap. The control has short keys.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from memory.ignored_long_keys_exhaust_heap import check_key_sync

run_scenario(
    lambda fleet, is_control: check_key_sync(
        fleet, key_length=16 if is_control else 5_000, row_count=40_000, is_ignored=False, heap_megabytes=192
    )
)
