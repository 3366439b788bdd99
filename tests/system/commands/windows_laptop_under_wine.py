#!/usr/bin/env python3
"""A laptop on a Windows JDK under Wine joins, edits, migrates, merges with the page writer, backs up and restores.

Triggers: user.name is a machine account, as for a service, and 'init' reads a UNC path. The control has neither.
The script needs wine, and a Windows JDK in WINDOWS_JAVA_HOME or where .ci/run installs one.
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, MissingPrerequisite, check_equal, get_class_path, run_scenario

DEFAULT_JAVA_HOME = Path(__file__).resolve().parents[3] / "build/windows-jdk/Library/lib/jvm"
JAVA_HOME = Path(os.getenv("WINDOWS_JAVA_HOME", DEFAULT_JAVA_HOME))
ROW_COUNT = 5000


def check_laptop(fleet: Fleet, environment: dict[str, str], adopted_path: str) -> None:
    drive = fleet.root / "wine/drive_c"

    def run_windows_command(*arguments: str) -> str:
        # Wine's background processes would keep a pipe open.
        with open(drive / "stdout", "w") as stdout, open(drive / "stderr", "w") as stderr:
            command = ["wine", "cmd", "/c", r"C:\syncline\bin\syncline.cmd", *arguments]
            exit_code = subprocess.call(command, cwd=drive, env=environment, stdout=stdout, stderr=stderr)
        check_equal(exit_code, 0, f"exit code of {arguments[0]} ({(drive / 'stderr').read_text()[-400:]})")
        return (drive / "stdout").read_text()

    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (0, 'new')")
    fleet.add_devices("linux")
    shutil.copytree(Path(get_class_path()).parents[1], drive / "syncline", ignore=shutil.ignore_patterns("cache"))
    depot = fleet.addresses[HEADQUARTERS]
    fleet.run_command("enroll", HEADQUARTERS, "--name", "windows", "--depot", depot, "--output", drive / "credentials")
    run_windows_command("join", "site", "--credentials", "credentials")
    run_windows_command("sql", "site", "UPDATE job SET state = 'done'")
    run_windows_command("backup", "site", "site.backup")
    run_windows_command("restore", "site", "site.backup")
    fleet.execute_sql("linux", "INSERT INTO job VALUES " + ", ".join(f"({key + 1}, 'new')" for key in range(ROW_COUNT)))
    fleet.sync_device("linux")
    fleet.publish_migration("ALTER TABLE job RENAME COLUMN state TO status;")
    check_equal(json.loads(run_windows_command("sync", "site", "--json"))["merge_writer"], "page", "merge_writer")
    fleet.sync_device("linux")
    fleet.devices.append("wine/drive_c/site")
    fleet.check_all_devices("SELECT status, count(*) FROM job GROUP BY 1", [("done", 1), ("new", ROW_COUNT)])

    share_directory = fleet.root / "wine/dosdevices/unc/server/share"  # Wine maps \\server\share to this directory.
    share_directory.mkdir(parents=True)
    for directory in (drive, share_directory):
        shutil.copy(fleet.root / "base.db", directory)
    run_windows_command("init", "adopted", "--from", adopted_path)
    check_equal(fleet.query_rows("wine/drive_c/adopted", "SELECT * FROM job"), [(0, "new")], "adopted rows")


def run_under_wine(fleet: Fleet, is_control: bool) -> None:
    if not shutil.which("wine") or not (JAVA_HOME / "bin/java.exe").exists():
        raise MissingPrerequisite(f"wine or {JAVA_HOME}/bin/java.exe is missing")
    environment = os.environ | {
        "WINEPREFIX": str(fleet.root / "wine"),
        "WINEDEBUG": "-all",
        "WINEDLLOVERRIDES": "mscoree,mshtml=",  # Otherwise wineboot offers to download Mono and Gecko.
        "JAVA_HOME": "Z:" + str(JAVA_HOME).replace("/", "\\"),
        "JAVA_OPTS": "-Dio.netty.handler.ssl.noOpenSsl=true" + ("" if is_control else " -Duser.name=LAPTOP-17$"),
    }
    try:
        subprocess.run(["wineboot", "--init"], env=environment, check=True, stderr=subprocess.DEVNULL)
        check_laptop(fleet, environment, "base.db" if is_control else r"\\server\share\base.db")
    finally:
        subprocess.run(["wineserver", "--wait"], env=environment, timeout=60)


run_scenario(run_under_wine)
