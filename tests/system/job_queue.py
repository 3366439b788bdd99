"""Runs jobs concurrently, longest first, by the durations of an earlier run."""

import os
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from time import monotonic

DURATIONS_FILE = Path(__file__).resolve().parent / "durations.txt"
BYTES_PER_SLOT = 3 << 30
SLOTS_PER_LARGE_JOB = 6
MIN_RECORDED_DURATION_S = 40


@dataclass(frozen=True)
class Job:
    """`run_job` starts once the job `prerequisite` has ended, whatever its result, and `slot_count` slots are free."""

    name: str
    run_job: Callable[[], None]
    slot_count: int = 1
    prerequisite: str | None = None
    is_large: bool = False  # It writes gigabytes, so few such jobs run at once.


def get_default_slot_count() -> int:
    memory_bytes = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
    return max(1, min(len(os.sched_getaffinity(0)), memory_bytes // BYTES_PER_SLOT))


def read_durations() -> dict[str, int]:
    rows = [line.split() for line in DURATIONS_FILE.read_text().splitlines() if not line.startswith("#")]
    return {name: int(duration_s) for duration_s, name in rows}


def format_durations(durations: dict[str, float]) -> str:
    rows = sorted(durations.items(), key=lambda row: -row[1])
    return (
        "# Seconds of the long jobs, which start first. .ci/run writes a new list to build/ci/durations.txt.\n"
        + "".join(f"{duration_s:.0f} {name}\n" for name, duration_s in rows if duration_s >= MIN_RECORDED_DURATION_S)
    )


def sort_by_critical_path(jobs: list[Job]) -> list[Job]:
    durations = read_durations()

    def compute_path_duration(job: Job) -> int:
        dependents = (other for other in jobs if other.prerequisite == job.name)
        return durations.get(job.name, 0) + max(map(compute_path_duration, dependents), default=0)

    return sorted(jobs, key=compute_path_duration, reverse=True)


def run_jobs(jobs: list[Job], slot_count: int) -> dict[str, float]:
    """Return the duration of each job in seconds. A prerequisite that is not among `jobs` counts as ended."""
    pending_jobs = sort_by_critical_path(jobs)
    names = {job.name for job in jobs}
    running_jobs: dict[Future[float], Job] = {}
    durations: dict[str, float] = {}

    def time_job(job: Job) -> float:
        start_time = monotonic()
        job.run_job()
        return monotonic() - start_time

    with ThreadPoolExecutor(slot_count) as executor:
        while pending_jobs or running_jobs:
            for job in [job for job in pending_jobs if job.prerequisite not in names or job.prerequisite in durations]:
                large_count = sum(other.is_large for other in running_jobs.values())
                if job.is_large and large_count > slot_count // SLOTS_PER_LARGE_JOB:
                    continue
                used_count = sum(other.slot_count for other in running_jobs.values())
                if running_jobs and used_count + job.slot_count > slot_count:
                    break
                pending_jobs.remove(job)
                running_jobs[executor.submit(time_job, job)] = job
            for future in wait(running_jobs, return_when=FIRST_COMPLETED).done:
                durations[running_jobs.pop(future).name] = future.result()
    return durations
