"""Runs black-box scripts as jobs, and judges their verdicts."""

import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path
from typing import TextIO

from fleet import get_class_path
from job_queue import Job
from known_issues import read_expected_failures
from warm_jvm import SOCKET_VARIABLE, WarmJvm

ROOT = Path(__file__).resolve().parent
NON_TEST_DIRECTORIES = ("generators", "support")
RELEASES_JOB = "releases"
TIMEOUT_S = 900
VERDICTS_BY_PREFIX = {"BROKEN": "broken", "OPEN": "open", "SKIPPED": "skipped"}
PASSING_VERDICTS = (
    "hold",
    "broken (listed)",
    "open (listed)",
    "open (open)",
    "hold (race)",
    "broken (race)",
    "open (race)",
)


def list_scripts() -> list[str]:
    paths = [path for path in ROOT.glob("*/*.py") if path.parent.name not in NON_TEST_DIRECTORIES]
    return sorted(str(path.relative_to(ROOT)) for path in paths)


def needs_releases(path: Path) -> bool:
    """Return whether the script, or a script or module of support/ that it imports, runs an earlier release."""
    source = path.read_text()
    modules = [
        ROOT / package / f"{name}.py" for package, name in re.findall(r"^from (\w+)\.(\w+) import", source, re.M)
    ]
    return "get_previous_launcher" in source or any(needs_releases(module) for module in modules if module.exists())


def run_measured(command: list[object], environment: dict[str, str]) -> tuple[subprocess.CompletedProcess[str], float]:
    """Also return the CPU seconds of `command` and of the descendants that it has waited for."""
    with tempfile.TemporaryFile("a+", errors="replace") as stdout, tempfile.TemporaryFile(
        "a+", errors="replace"
    ) as stderr:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr, env=environment)
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        stdout.seek(0)
        stderr.seek(0)
        result = subprocess.CompletedProcess(command, process.returncode, stdout.read(), stderr.read())
    return result, usage.ru_utime + usage.ru_stime


class ScriptRunner:
    """Each thread that runs its jobs keeps a warm JVM until the thread ends."""

    def __init__(self, output: TextIO, is_control: bool = False, forbids_skips: bool = False) -> None:
        self.output = output
        self.is_control = is_control
        self.forbids_skips = forbids_skips
        self.suffixes = {} if is_control else {name: f" ({mark})" for name, mark in read_expected_failures().items()}
        self.verdicts: dict[str, str] = {}
        self.thread_state = threading.local()

    def create_job(self, name: str) -> Job:
        prerequisite = RELEASES_JOB if needs_releases(ROOT / name) else None
        return Job(name, partial(self.run_script, name), prerequisite=prerequisite, is_large=name.startswith("memory/"))

    def run_script(self, name: str) -> None:
        jvm = getattr(self.thread_state, "jvm", None) or WarmJvm(Path(get_class_path()).parents[1])
        start_time = time.monotonic()
        result, cpu_time_s = run_measured(
            ["timeout", "-k", "20", str(TIMEOUT_S), sys.executable, ROOT / name, *["--control"] * self.is_control],
            os.environ | {SOCKET_VARIABLE: jvm.socket_path},
        )
        last_line = (result.stdout.splitlines() or result.stderr.splitlines() or ["no output"])[-1]
        verdict = "hold" if result.returncode == 0 else VERDICTS_BY_PREFIX.get(last_line.split(":")[0], "error")
        if verdict == "error":  # The JVM can still be running the script's last command.
            jvm.close()
        self.thread_state.jvm = None if verdict == "error" else jvm
        verdict = self.verdicts[name] = verdict + self.suffixes.get(name, "")
        report = (
            f"{verdict:16} {name} ({time.monotonic() - start_time:.0f} s, {cpu_time_s:.0f} CPU s) {last_line[:300]}\n"
        )
        if self.is_failure(verdict):
            report += "".join(f"    {line}\n" for line in (result.stderr[-6000:] + result.stdout[-2000:]).splitlines())
        print(report, end="", file=self.output, flush=True)

    def is_failure(self, verdict: str) -> bool:
        if verdict.startswith("skipped"):
            return self.forbids_skips and verdict == "skipped"
        return verdict not in PASSING_VERDICTS

    def print_summary(self) -> bool:
        """Return whether the run has passed."""
        failures = {name: verdict for name, verdict in sorted(self.verdicts.items()) if self.is_failure(verdict)}
        for name, verdict in failures.items():
            remedy = "; remove it from its file in known-issues/, or mark it as a race" * verdict.startswith("hold")
            print(f"FAILED {name}: {verdict}{remedy}", file=self.output)
        counts = sorted(Counter(self.verdicts.values()).items())
        print(", ".join(f"{count} {verdict}" for verdict, count in counts), file=self.output, flush=True)
        return not failures
