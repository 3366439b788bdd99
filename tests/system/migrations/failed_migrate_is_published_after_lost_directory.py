#!/usr/bin/env python3
"""S1, D5: a `migrate` that reports "cannot reserve the publication" publishes nothing, also after a lost disk.

Trigger: headquarters loses its directory and is restored from an earlier backup. The control only restarts it.
The kill of the voter can miss its acceptance, so the script is listed as a race. Needs strace.
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from failed_migrate_is_published_after_restore import restore_after_failed_migration
from fleet import run_scenario

run_scenario(partial(restore_after_failed_migration, is_directory_lost=True))
