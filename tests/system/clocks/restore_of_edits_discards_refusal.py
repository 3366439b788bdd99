#!/usr/bin/env python3
"""P5: a restore keeps the replaced file's clock refusal, also if only the backup has unsent edits."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from clocks.restore_without_edits_discards_refusal import restore_with_empty_outbox
from fleet import run_scenario

run_scenario(partial(restore_with_empty_outbox, has_backup_edit=True))
