#!/usr/bin/env python3
"""OPS-1, OPS-2, P7: 'backup' works beside 'serve' and does not stop other sites.

Trigger: the depot runs under a service account, as in docs/operations.md, and root runs 'backup' before the depot has
served a snapshot. The control runs 'backup' under the service account. The script needs root and setpriv.
"""

import contextlib
import os
import shlex
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import (
    Fleet,
    HEADQUARTERS,
    LAUNCHER,
    MissingPrerequisite,
    check_equal,
    check_true,
    copy_installation,
    run_scenario,
)
from support.recovery import JOB_SQL


def read_incarnation_id(fleet: Fleet) -> bytes:
    """The id changes when headquarters takes its directory for a copy."""
    with contextlib.closing(sqlite3.connect(fleet.root / HEADQUARTERS / "control.db")) as connection:
        return connection.execute("SELECT value FROM local_state WHERE name = 'incarnation_id'").fetchone()[0]


def join_after_backup(fleet: Fleet, is_control: bool) -> None:
    if os.geteuid() != 0:
        raise MissingPrerequisite("changing the user id needs root")
    service_launcher = fleet.root / "service-launcher"
    service_launcher.write_text(
        f'#!/bin/sh\nexec setpriv --reuid 65534 --regid 65534 --clear-groups {shlex.quote(str(copy_installation(fleet.root)))} "$@"\n'
    )
    service_launcher.chmod(0o755)
    os.chown(fleet.root, 65534, 65534)
    fleet.launcher = service_launcher
    fleet.start_headquarters(JOB_SQL)
    incarnation_id = read_incarnation_id(fleet)
    fleet.launcher = service_launcher if is_control else LAUNCHER
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup", expected_code=None)  # A refusal is acceptable.
    fleet.publish_migration("ALTER TABLE job DROP COLUMN price;")
    root_entries = [path for path in (fleet.root / HEADQUARTERS).rglob("*") if path.lstat().st_uid == 0]
    check_true(not root_entries, f"root owns {root_entries}")
    fleet.launcher = service_launcher
    credentials = fleet.root / "laptop.credentials"
    fleet.run_command(
        "enroll", HEADQUARTERS, "--name", "laptop", "--depot", fleet.addresses[HEADQUARTERS], "--output", credentials
    )
    check_equal(read_incarnation_id(fleet), incarnation_id, "incarnation of headquarters")
    result = fleet.run_command("join", "laptop", "--credentials", credentials, expected_code=None)
    check_true(result.returncode == 0, f"join exits with {result.returncode}: {result.stderr}")


run_scenario(join_after_backup)
