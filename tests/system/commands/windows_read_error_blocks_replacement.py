#!/usr/bin/env python3
"""P7: every read of one sector of data.db fails with SQLITE_IOERR_READ, as on Windows. sync must replace the file.

SQLite on Linux returns that code for ENODATA. The control has a readable but malformed page there.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from corruption.unreadable_sector_blocks_replacement import replace_unreadable_file


def replace_file_after_read_error(fleet: Fleet, is_control: bool) -> None:
    replace_unreadable_file(fleet, is_control, "ENODATA")


run_scenario(replace_file_after_read_error)
