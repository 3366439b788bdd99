#!/usr/bin/env python3
"""CLIENT-12: REPLACE on a UNIQUE column must not fire a plain client's TEMP DELETE trigger."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from capture.replace_fires_temp_delete_trigger import replace_unique_value


run_scenario(partial(replace_unique_value, uses_plain_client=True))
