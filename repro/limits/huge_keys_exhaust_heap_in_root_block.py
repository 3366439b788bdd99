#!/usr/bin/env python3
"""P7: no edit stops sync.

Trigger: each key exceeds half a block of row clocks, so the root blocks repeat every key. The control has short keys.
"""

from ignored_long_keys_exhaust_heap import check_key_sync
from fleet import run_scenario

run_scenario(
    lambda fleet, is_control: check_key_sync(
        fleet, key_length=16 if is_control else 200_000, row_count=1_000, is_ignored=False, heap_megabytes=192
    )
)
