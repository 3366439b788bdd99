#!/usr/bin/env python3
"""docs/security.md: in a site directory that is writable for a group, another account of that group can edit data.db.

Both accounts have umask 022 and their own primary groups, and the application saves while the service has the WAL open.
In the control, the application runs under the service's account. The script needs root and setpriv.
"""

import os
import shlex
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, MissingPrerequisite, check_equal, copy_installation, run_scenario, wait_until
from support.recovery import JOB_SQL

SERVICE_USER_ID = 65534
APPLICATION_USER_ID = 65533
SHARED_GROUP_ID = 65532


def get_setpriv_command(user_id: int) -> list[str]:
    return ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", f"--groups={SHARED_GROUP_ID}"]


def save_under_second_account(fleet: Fleet, is_control: bool) -> None:
    if os.geteuid() != 0:
        raise MissingPrerequisite("changing the user id needs root")
    os.umask(0o022)
    fleet.launcher = fleet.root / "service-launcher"
    service_command = shlex.join([*get_setpriv_command(SERVICE_USER_ID), str(copy_installation(fleet.root))])
    fleet.launcher.write_text(f'#!/bin/sh\nexec {service_command} "$@"\n')
    fleet.launcher.chmod(0o755)
    directory = fleet.root / HEADQUARTERS
    directory.mkdir()
    for path in (fleet.root, directory):
        os.chown(path, SERVICE_USER_ID, SHARED_GROUP_ID)
        path.chmod(0o775)
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    application_command = get_setpriv_command(SERVICE_USER_ID if is_control else APPLICATION_USER_ID)
    sql = "PRAGMA busy_timeout = 60000; UPDATE job SET price = 11 WHERE id = 1"
    result = subprocess.run(
        [*application_command, "sqlite3", directory / "data.db", sql], capture_output=True, text=True
    )
    check_equal(result.returncode, 0, f"exit code of the save ({result.stderr})")
    check_equal((directory / "identity").stat().st_mode & 0o077, 0, "access of other accounts to the keys")
    check_equal(directory.stat().st_mode & 0o007, 0, "access of accounts outside the group")

    def has_edit() -> bool:
        fleet.sync_device("laptop")
        return fleet.query_rows("laptop", "SELECT price FROM job WHERE id = 1") == [(11,)]

    wait_until(has_edit, "the laptop has the edit")


run_scenario(save_under_second_account)
