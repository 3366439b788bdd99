#!/usr/bin/env python3
"""Prints when the sites of a storm finished each phase, and how their machines spent the time until 90% had.

Each machine's output directory needs resources.jsonl, the output of record_resources.py.
"""

import argparse
import json
import math
import statistics
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_records(directory: Path, name: str) -> list[dict]:
    return [json.loads(line) for line in (directory / f"{name}.jsonl").read_text().split("\n")[:-1]]


@dataclass
class Phase:
    """The epoch seconds between which the site `site_name` was in one phase."""

    site_name: str
    directory: Path
    start_s: float
    end_s: float

    def get_duration_s(self) -> float:
        return self.end_s - self.start_s

    def read_usage(self, max_duration_s: float) -> tuple[Counter[str], Counter[str]]:
        """Return the increments of the machine's counters, and the CPU ticks of each thread group."""
        end_s = min(self.end_s, self.start_s + max_duration_s)
        samples = [
            item
            for item in read_records(self.directory, "resources")
            if self.start_s - 0.5 <= item["epoch_s"] < end_s + 0.5
        ]
        first, last = samples[0], samples[-1]
        counters = Counter({name: last[name] - first[name] for name in first if isinstance(first[name], int | float)})
        counters.update(
            {name: end - start for name, start, end in zip(CPU_STATES, first["cpu_ticks"], last["cpu_ticks"])}
        )
        return counters, sum((Counter(sample["thread_ticks"]) for sample in samples[1:]), Counter())


def format_usage(usages: list[tuple[Counter[str], Counter[str]]]) -> str:
    counters, thread_ticks = (sum(column, Counter()) for column in zip(*usages))
    tick_count = sum(counters[state] for state in CPU_STATES)
    fields = [
        f"{state}={counters[state] / tick_count:.0%}" for state in CPU_STATES if counters[state] > tick_count / 200
    ]
    fields.append(f"disk_busy={counters['disk_busy_ms'] / 1000 / counters['epoch_s']:.0%}")
    fields += [f"{name}={counters[name] / len(usages) / 1e6:.0f}M" for name in counters if name.endswith("_bytes")]
    fields += [f"[{group}]={ticks / tick_count:.0%}" for group, ticks in thread_ticks.most_common(8)]
    return " ".join(fields)


def print_phase(title: str, phases: list[Phase]) -> None:
    phases.sort(key=Phase.get_duration_s)
    p90_s = phases[math.ceil(0.9 * len(phases)) - 1].get_duration_s()
    median_s = statistics.median(map(Phase.get_duration_s, phases))
    print(f"{title}: site_count={len(phases)} p50={median_s:.1f} p90={p90_s:.1f} max={phases[-1].get_duration_s():.1f}")
    print("  until p90:", format_usage([phase.read_usage(p90_s) for phase in phases]))
    for phase in phases[-3:]:
        print(f"  {phase.site_name} in {phase.get_duration_s():.1f} s:", format_usage([phase.read_usage(math.inf)]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="the directory that contains every machine's output directory")
    parser.add_argument("start_time", type=int, help="the storm's --start-time")
    options = parser.parse_args()
    phases: dict[str, list[Phase]] = {}
    for path in sorted(options.results.rglob("MilestoneRecord.jsonl")):
        records = read_records(path.parent, "MilestoneRecord")
        times = {record["milestone"]: record["epochMillis"] / 1000 for record in records}
        site = records[0]["siteName"], path.parent
        role = "laptop" if "CONNECT" in times else "depot"
        phases.setdefault(f"{role} has every edit", []).append(Phase(*site, options.start_time, times["CONVERGENCE"]))
        if role == "laptop":
            for title, milestone in ("the backlog", "BACKLOG"), ("every edit", "CONVERGENCE"):
                phase = Phase(*site, times["CONNECT"], times[milestone])
                phases.setdefault(f"laptop has {title}, since it connected", []).append(phase)
    for title in phases:
        print_phase(title, phases[title])


main()
