#!/usr/bin/env python3
"""O1, U5: local rows that a merge kept under release 0.4.0 stay after the upgrade, with unchanged local triggers.

Trigger: a local trigger replaces their parent, and their foreign key has ON DELETE CASCADE. The control declares no action.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import run_scenario
from local_cascade_deletes_rows_after_upgrade import rename_job

run_scenario(lambda fleet, is_control: rename_job(fleet, is_control, upgrade_step_sql=""))
