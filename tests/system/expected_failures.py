#!/usr/bin/env python3
"""Reads expected-failures.txt. As a program, checks that it agrees with the scripts and the lists of known issues."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent
RACE_PREFIX = "race:"


def read_rows() -> list[list[str]]:
    rows = [line.partition("#")[0].split() for line in (ROOT / "expected-failures.txt").read_text().splitlines()]
    return [row for row in rows if row]


def read_expected_failures() -> dict[str, list[str]]:
    """Returns the scripts of each open bug, by its id."""
    return {row[0]: [name.removeprefix(RACE_PREFIX) for name in row[1:]] for row in read_rows()}


def read_race_scripts() -> set[str]:
    """Returns the listed scripts whose result depends on timing, and which may therefore pass."""
    return {name.removeprefix(RACE_PREFIX) for row in read_rows() for name in row[1:] if name.startswith(RACE_PREFIX)}


def read_documented_ids(page: str, next_cells_pattern: str = "") -> set[str]:
    """Returns the bug id of each table row in `page` whose following cells match `next_cells_pattern`."""
    return set(
        re.findall(r"^\| ([a-z]+\d+) \|" + next_cells_pattern, (ROOT.parents[1] / page).read_text(), re.MULTILINE)
    )


def list_inconsistencies() -> list[str]:
    scripts_by_id = read_expected_failures()
    loss_ids = read_documented_ids("docs/known-issues.md", r" \d \| loss \|")
    return [
        *(
            f"{bug_id} is in only one of expected-failures.txt and docs/known-issues.md"
            for bug_id in sorted(read_documented_ids("docs/known-issues.md") ^ scripts_by_id.keys())
        ),
        *(
            f"{bug_id} must be in README.md if and only if its class in docs/known-issues.md is 'loss'"
            for bug_id in sorted(read_documented_ids("README.md") ^ loss_ids)
        ),
        *(
            f"script {name} of {bug_id} does not exist"
            for bug_id, names in scripts_by_id.items()
            for name in names
            if not (ROOT / name).exists()
        ),
    ]


if __name__ == "__main__":
    sys.exit("\n".join(list_inconsistencies()) or 0)
