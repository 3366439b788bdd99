#!/usr/bin/env python3
"""OPS-1: an interrupted command can be repeated, and costs no disk space afterwards.

Trigger: SIGTERM ends 'backup' while it writes. The control lets it finish.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, SetupError, check_equal, run_scenario, wait_until


PHOTO_SQL = """
CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);
WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < 1000)
INSERT INTO photo SELECT id, randomblob(100000) FROM series;
"""


def repeat_interrupted_backup(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(PHOTO_SQL)
    output_directory = fleet.root / "backups"
    output_directory.mkdir()
    with subprocess.Popen(
        [fleet.launcher, "backup", fleet.root / HEADQUARTERS, output_directory / "hq.backup"]
    ) as process:
        wait_until(lambda: any(output_directory.iterdir()), "backup creates a file")
        if not is_control:
            process.terminate()
    if (process.returncode == 0) != is_control:
        raise SetupError(f"backup exited with returncode={process.returncode}")
    fleet.run_command("backup", HEADQUARTERS, output_directory / "hq.backup")
    check_equal(sorted(file.name for file in output_directory.iterdir()), ["hq.backup"], "files in output_directory")


run_scenario(repeat_interrupted_backup)
