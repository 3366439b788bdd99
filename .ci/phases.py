"""Runs the linters, both JUnit tiers, the examples and the black-box scripts from one queue.

Every phase runs even if another fails. Each writes build/ci/PHASE.log, and the summary is printed last.
Arguments select the phases and scripts with those prefixes.
"""

import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "tests/system"))
from job_queue import Job, format_durations, get_default_slot_count, run_jobs
from script_runner import RELEASES_JOB, ScriptRunner, list_scripts

LOG_DIRECTORY = ROOT / "build/ci"
RELEASES = re.findall(r"\[([\d.]+)\]=", (ROOT / "tests/system/build-releases").read_text())
SLOT_COUNT = get_default_slot_count()
# Maven would skip the modules after one with a failed test, so it ignores failures and its log decides.
MAVEN = "mvn --batch-mode --no-transfer-progress -Dmaven.test.failure.ignore"
FULL_TIER = f"{MAVEN} test -Pfull -Dquick -Djunit.jupiter.execution.timeout.default=15m"
# These tests fill the file system of their temporary directory, so they get a small one in a mount namespace.
FULL_DISK_COMMAND = (
    "mkdir small-disk && unshare --mount sh -c 'mount -t tmpfs -o size=256m tmpfs small-disk && exec \"$@\"' sh"
    " mvn --batch-mode --no-transfer-progress -Dquick test -pl syncline-storage-tests -am"
    " -Dtest='*FaultTest#survivesRealFullDisk' -Dsurefire.failIfNoSpecifiedTests=false"
    ' -DforkCount=1 -Dpages.fillDisk=true -DargLine="-Djava.io.tmpdir=$PWD/small-disk"'
)
DIFFERENTIAL = f"tests/system/generators/migrations/differential.py --worker-count {SLOT_COUNT // 8 + 1}"
RESULTS: dict[str, str] = {}


def copy_sources(name: str) -> Path:
    """Two Maven builds cannot share target directories, so each runs in a copy of the sources."""
    target = ROOT / "build/sources" / name
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(
        ROOT,
        target,
        ignore=lambda directory, _: ["target", "__pycache__", *["build", ".git"] * (Path(directory) == ROOT)],
    )
    return target


def create_phase(
    name: str, command: str, slot_count: int = 1, prerequisite: str | None = None, sources: str | None = None
) -> Job:
    """`sources` names the copy that `command` runs in. The phase of that name creates it."""

    def run_phase() -> None:
        start_time = time.monotonic()
        directory = ROOT if sources is None else ROOT / "build/sources" / sources
        if sources == name:
            copy_sources(name)
        with open(LOG_DIRECTORY / f"{name}.log", "w+", errors="replace") as log:
            exit_code = subprocess.call(
                command, shell=True, cwd=directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
            log.seek(0)
            output = log.read()
        has_failed = exit_code != 0 or (command.startswith(MAVEN) and "\n[ERROR]" in output)
        RESULTS[name] = f"{'FAILED' if has_failed else 'passed'} {name} ({time.monotonic() - start_time:.0f} s)"
        print(f"{output}{RESULTS[name]}\n", end="", flush=True)

    return Job(name, run_phase, slot_count, prerequisite)


def create_maven_phase(name: str, command: str, slots_per_fork: int = 5) -> Job:
    """It takes fewer slots than it has forks, because it starts them only after it has compiled the sources."""
    fork_count = max(1, SLOT_COUNT // slots_per_fork)
    return create_phase(name, f"{command} -DforkCount={fork_count}", max(1, fork_count // 3), sources=name)


def create_phases() -> list[Job]:
    """Maven tests a module only after those that it depends on, so the slow ones of the full tier get a build each."""
    return [
        create_phase("format", f"{MAVEN} --fail-never spotless:check", sources="format"),
        create_maven_phase("quick-tier", f"{MAVEN} verify --threads 2 -Dspotless.check.skip"),
        create_phase("installation", "distribution/test-installation.sh", 1, "quick-tier", sources="quick-tier"),
        *(
            create_maven_phase(
                f"full-tier-{module}",
                f"{FULL_TIER} -pl syncline-{module} -am '-Dsurefire.includes=io/syncline/{module}/**/*Test.java'",
            )
            for module in ("sim", "cli")
        ),
        create_maven_phase(
            "full-tier-storage",
            f"{FULL_TIER} --threads 2 -pl '!syncline-sim,!syncline-cli,!syncline-distribution'",
            slots_per_fork=3,
        ),
        create_phase("full-disk", FULL_DISK_COMMAND, sources="full-disk"),
        create_phase("examples", "examples/run-examples.sh"),
        create_phase("lint", "tests/system/lint"),
        create_phase("known-issues", "tests/system/known_issues.py --check"),
        create_phase("demo", "./syncline demo"),
        create_phase(RELEASES_JOB, "tests/system/build-releases", 3),
        *(
            create_phase(
                f"upgrade-{release}",
                f"distribution/test-upgrade.sh build/releases/{release}/syncline ./syncline",
                prerequisite=RELEASES_JOB,
            )
            for release in RELEASES
        ),
        create_phase(
            f"mixed-with-{RELEASES[-1]}",
            f"./syncline simulate --seeds 6 --threads 2 --previous-release build/releases/{RELEASES[-1]}/build/runtime",
            2,
            RELEASES_JOB,
        ),
        create_phase("migration-sizes", f"{DIFFERENTIAL} --sizes medium,large --first-seed 13 --seed-count 4", 2),
        create_phase(
            "migration-features",
            f"{DIFFERENTIAL} --sizes medium --first-seed 6 --seed-count 6 --migration-count 3"
            " --several-files --features all --features-per-history 2",
            2,
        ),
        create_phase(
            "migration-corrections",
            f"{DIFFERENTIAL} --sizes small,large --seed-count 2 --migration-count 3 --features corrections restore",
            2,
        ),
    ]


def print_failures(name: str) -> None:
    lines = (LOG_DIRECTORY / f"{name}.log").read_text(errors="replace").splitlines()
    errors = [line for line in lines if re.match(r"\[ERROR\]|FAILED .*\.py", line)]
    print(f"\nFrom build/ci/{name}.log:", *(errors or lines[-20:]), sep="\n")


def main() -> None:
    start_time = time.monotonic()
    shutil.rmtree(LOG_DIRECTORY, ignore_errors=True)
    LOG_DIRECTORY.mkdir()
    script_log = LOG_DIRECTORY / "black-box.log"
    with open(script_log, "w") as output:
        runner = ScriptRunner(output, forbids_skips=True)
        jobs = create_phases() + [runner.create_job(name) for name in list_scripts()]
        durations = run_jobs([job for job in jobs if job.name.startswith(tuple(sys.argv[1:] or [""]))], SLOT_COUNT)
        RESULTS["black-box"] = f"{'passed' if runner.print_summary() else 'FAILED'} black-box"
    (LOG_DIRECTORY / "durations.txt").write_text(format_durations(durations))
    print(script_log.read_text())
    times = os.times()
    cpu_time_s = times.children_user + times.children_system
    print(f"Summary after {time.monotonic() - start_time:.0f} s and {cpu_time_s:.0f} CPU seconds:")
    print(*RESULTS.values(), sep="\n")
    failed_names = [name for name, result in RESULTS.items() if result.startswith("FAILED")]
    for name in failed_names:
        print_failures(name)
    sys.exit(1 if failed_names else 0)


main()
