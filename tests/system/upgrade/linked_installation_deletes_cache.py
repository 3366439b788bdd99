#!/usr/bin/env python3
"""Z2: commands work beside each other, also if a symbolic link such as /opt/syncline names the installed release.

Trigger: one command starts through the link, and the others through the real directory. Each launcher then deletes the
startup cache that the others use. In the control all start through the link.
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, copy_installation, run_scenario

COMMAND_COUNT = 4


def start_through_link(fleet: Fleet, is_control: bool) -> None:
    real_launcher = copy_installation(fleet.root)
    (fleet.root / "current").symlink_to(real_launcher.parents[1])
    linked_launcher = fleet.root / "current/bin/syncline"
    fleet.launcher = linked_launcher if is_control else real_launcher
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")

    def run_status(launcher: Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([launcher, "status", fleet.root / HEADQUARTERS], capture_output=True, text=True)

    with ThreadPoolExecutor(COMMAND_COUNT) as executor:
        results = list(executor.map(run_status, [fleet.launcher] * (COMMAND_COUNT - 1) + [linked_launcher]))
    messages = [(result.returncode, result.stderr[:200]) for result in results if result.returncode or result.stderr]
    check_equal(messages, [], "the exit codes and messages of concurrent `status` commands")


run_scenario(start_through_link)
