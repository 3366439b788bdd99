#!/usr/bin/env python3
"""Reads expected-failures.txt. As a program, checks that it agrees with the scripts and the README's known issues."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent
RACE_PREFIX = "race:"
OPEN_PREFIX = "open:"


def read_rows() -> list[list[str]]:
    rows = [line.partition("#")[0].split() for line in (ROOT / "expected-failures.txt").read_text().splitlines()]
    return [row for row in rows if row]


def read_expected_failures() -> dict[str, list[str]]:
    """Returns the scripts of each open bug, by its id."""
    return {row[0]: [name.rpartition(":")[2] for name in row[1:]] for row in read_rows()}


def read_marked_scripts(prefix: str) -> set[str]:
    """Returns the listed scripts that are marked with `prefix`."""
    return {name.removeprefix(prefix) for row in read_rows() for name in row[1:] if name.startswith(prefix)}


def read_documented_ids() -> set[str]:
    """Returns the bug id of each row of the README's known issues."""
    return set(re.findall(r"^\| ([a-z]+\d+) \|", (ROOT.parents[1] / "README.md").read_text(), re.MULTILINE))


def list_inconsistencies() -> list[str]:
    scripts_by_id = read_expected_failures()
    return [
        *(
            f"{bug_id} is in only one of expected-failures.txt and README.md"
            for bug_id in sorted(read_documented_ids() ^ scripts_by_id.keys())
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
