"""Checks the output directories of all hosts of run_host.py. Exits with 1 unless every depot has the right rows."""

import argparse
import json
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

EventsByKind = dict[str, list[dict[str, Any]]]


def read_events(directories: list[Path]) -> EventsByKind:
    events = defaultdict(list)
    for directory in directories:
        for event in map(json.loads, (directory / "events.jsonl").read_text().splitlines()):
            events[event["kind"]].append(event | {"directory": directory})
    return events


def find_row_violations(tables: dict[str, list[list[object]]], events: EventsByKind) -> Iterator[str]:
    rows = set(map(tuple, tables["event"]))
    if missing_rows := {tuple(event["row"]) for event in events["acknowledgement"]} - rows:
        yield f"{len(missing_rows)} acknowledged rows are missing, such as {missing_rows.pop()}"
    if unexpected_rows := rows - {tuple(event["row"]) for event in events["attempt"]}:
        yield f"{len(unexpected_rows)} rows were never written, such as {unexpected_rows.pop()}"
    last_payloads = defaultdict(dict)
    for event in events["attempt"]:
        if tuple(event["row"]) in rows:
            author, _, _, payload, _ = event["row"]
            last_payloads[event["shared_row_id"]][author] = payload
    shared_rows = dict(tables["shared"])
    for row_id, payloads in last_payloads.items():
        if shared_rows.get(row_id) not in payloads.values():
            yield f"shared row {row_id} has {shared_rows.get(row_id)!r}, which is no depot's last write to it"


def find_violations(events: EventsByKind, depot_count: int) -> Iterator[str]:
    yield from (f"{event['depot']}: {event['message']}" for event in events["failure"])
    for kind in ("acknowledgement", "convergence", "result"):
        if (actual_count := len({event["depot"] for event in events[kind]})) != depot_count:
            yield f"{actual_count} of {depot_count} depots have an event of kind {kind}"
    for field in ("digest", "contents_hash"):
        if len(counts := Counter(result[field] for result in events["result"])) != 1:
            yield f"expected one {field}, got {len(counts)}: {counts.most_common(3)}"
    for contents_hash, result in {result["contents_hash"]: result for result in events["result"]}.items():
        tables = json.loads((result["directory"] / f"{contents_hash}.contents").read_text())
        yield from (f"{result['depot']}: {violation}" for violation in find_row_violations(tables, events))
    for result in events["result"]:
        for field, expected in {"schema_version": 2, "pending_edit_count": 0, "quarantined_edit_count": 0}.items():
            if result["status"][field] != expected:
                yield f"{result['depot']}: expected {field}={expected}, got {result['status'][field]}"


def print_distribution(name: str, values: list[float]) -> None:
    if values:
        print(f"{name}: median={statistics.median(values):.1f} max={max(values):.1f}")


def print_summary(events: EventsByKind) -> None:
    print("events:", {kind: len(kind_events) for kind, kind_events in events.items()})
    print("writes by schema version:", dict(Counter(event["row"][-1] for event in events["acknowledgement"])))
    print_distribution("migrate_s", [event["duration_s"] for event in events["migration"]])
    last_write_time = max(event["time"] for event in events["acknowledgement"])
    print_distribution("convergence_s", [event["time"] - last_write_time for event in events["convergence"]])
    for name in ("peak_memory_mb", "cpu_s", "descriptor_count"):
        print_distribution(name, [result["usage"][name] for result in events["result"]])


def check_results() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--depots", type=int, required=True)
    parser.add_argument("output_directories", type=Path, nargs="+")
    options = parser.parse_args()
    events = read_events(options.output_directories)
    print_summary(events)
    violations = list(find_violations(events, options.depots))
    print("\n".join(f"BROKEN: {violation}" for violation in violations) or "HOLDS")
    sys.exit(bool(violations))


if __name__ == "__main__":
    check_results()
