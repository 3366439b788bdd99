#!/usr/bin/env python3
"""SCHEMA-14: a migration's REPLACE on a local table cascades, although a site's own trigger has RAISE(IGNORE)."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from local_objects.local_replace_skips_cascade import replace_local_parent


TRIGGER = """CREATE TRIGGER local_touch AFTER INSERT ON local_draft
BEGIN UPDATE local_draft SET id = id; SELECT RAISE(IGNORE); END;"""

run_scenario(partial(replace_local_parent, trigger_sql="", device_sql=TRIGGER))
