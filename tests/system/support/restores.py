"""Restores that lose the edits since the backup."""

import subprocess
from pathlib import Path

from fleet import Fleet


def restore_without_log(
    fleet: Fleet, site: str, backup_file: Path, expected_code: int | None = 0
) -> subprocess.CompletedProcess[str]:
    """Restore over the stopped depot `site` after the loss of its log.db, from which it would regain the later edits."""
    for file in (fleet.root / site).glob("log.db*"):
        file.unlink()
    return fleet.run_command("restore", site, backup_file, expected_code=expected_code)
