#!/usr/bin/env python3
"""U3, P3, P7: at feature level 5, an edit of a restored headquarters applies when it arrives.

Headquarters has sent 80 batches since its backup, and writes before it serves again.
Trigger: release 0.3.0 wrote that backup. In the control it was written at level 5.
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from previous_backup_held_at_level_5 import write_after_restore

run_scenario(partial(write_after_restore, author="hq", receiver="laptop"))
