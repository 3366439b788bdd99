#!/usr/bin/env python3
"""P5: a restore keeps the replaced file's clock refusal, also if only the backup has unsent edits."""

from functools import partial

from restore_without_edits_discards_refusal import restore_with_empty_outbox
from fleet import run_scenario

run_scenario(partial(restore_with_empty_outbox, has_backup_edit=True))
