#!/usr/bin/env python3
"""The load's checker accepts a hold only as a reported wait that ends with its correction (generators/load/README.md)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from generators.load.correction_waits import HoldClassifier, HoldKind

ROUND = dict(start=100, time=101)
TRANSACTIONS = {
    ("l0", 1): dict(site="l0", version=1, time=10),
    ("l0", 2): dict(site="l0", version=1, time=99),
    ("hq", 1): dict(site="hq", version=2, time=40),
}


def build_read(version: int, sequences: dict[str, int], time: float = 0, **fields: object) -> dict:
    ledger = {author: [sequence, sequence] for author, sequence in sequences.items()}
    defaults = dict(migration_wait=None, held=0, held_reasons=[], uncorrected=0)
    return defaults | dict(version=version, ledger=ledger, start=time, time=time) | fields


def build_event(kind: str, time: float, site: str = "hq", **fields: object) -> dict:
    return dict(kind=kind, time=time, site=site, **fields)


WAITING_READ = build_read(1, dict(l0=1), migration_wait=2)
CONFIRMED_READ = build_read(2, dict(l0=1, hq=1))
STOP = build_event("stop", 90)
CASES = [
    (HoldKind.CORRECTION_WAIT, {}),
    (HoldKind.CORRECTION_WAIT, dict(site_read=build_read(2, {}, held_reasons=["correction", "predecessor"]))),
    (HoldKind.CORRECTION_WAIT, dict(depot_read=CONFIRMED_READ, uncorrected_count=1)),
    (HoldKind.CORRECTION_WAIT, dict(depot_read=CONFIRMED_READ, site_read=build_read(1, dict(l0=2), migration_wait=2))),
    (HoldKind.CORRECTION_WAIT, dict(events=[STOP, build_event("server_start", 95)])),
    (HoldKind.CORRECTION_WAIT, dict(events=[build_event("stop", 90, "d1")])),
    (HoldKind.HEADQUARTERS_OUTAGE, dict(events=[STOP])),
    (HoldKind.HEADQUARTERS_OUTAGE, dict(events=[build_event("outage", 90, duration_s=20)])),
    (HoldKind.UNEXPLAINED, dict(site_read=build_read(1, dict(l0=1)))),
    (HoldKind.UNEXPLAINED, dict(site_read=build_read(1, dict(l0=1)), events=[STOP])),
    (HoldKind.UNEXPLAINED, dict(site_read=build_read(1, {}, held_reasons=["correction"]))),
    (HoldKind.UNEXPLAINED, dict(site_read=build_read(2, {}, held_reasons=["missing_row"]))),
    (HoldKind.UNEXPLAINED, dict(site_read=WAITING_READ | dict(held_reasons=["apply_error"]))),
    (HoldKind.UNEXPLAINED, dict(site_read=WAITING_READ | dict(held_reasons=["predecessor"]))),
    (HoldKind.UNEXPLAINED, dict(depot_read=CONFIRMED_READ)),
    (HoldKind.UNEXPLAINED, dict(depot_read=CONFIRMED_READ, events=[STOP])),
    (HoldKind.UNEXPLAINED, dict(final_read=WAITING_READ)),
]


def classify_hold(
    depot_read: dict = build_read(2, dict(l0=1)),
    site_read: dict = WAITING_READ,
    final_read: dict = CONFIRMED_READ,
    events: list[dict] | None = None,
    uncorrected_count: int = 0,
) -> HoldKind:
    headquarters_reads = [build_read(2, dict(l0=1), time, uncorrected=uncorrected_count) for time in (20, 30)]
    classifier = HoldClassifier(events or [], headquarters_reads, TRANSACTIONS)
    return classifier.classify_hold(ROUND, depot_read, site_read, final_read)


def classify_holds(fleet: Fleet, is_control: bool) -> None:
    for expected_kind, arguments in CASES:
        check_equal(classify_hold(**arguments), expected_kind, f"kind for {arguments=}")


run_scenario(classify_holds)
