#!/usr/bin/env python3
"""P7: no edit stops sync.

Trigger: INSERT OR IGNORE skips only 1,500 rows, whose keys together exceed the heap. The control has short keys.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from memory.ignored_long_keys_exhaust_heap import check_key_sync
from fleet import run_scenario

run_scenario(
    lambda fleet, is_control: check_key_sync(
        fleet, key_length=16 if is_control else 100_000, row_count=1_500, is_ignored=True, heap_megabytes=128
    )
)
