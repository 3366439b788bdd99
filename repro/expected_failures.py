#!/usr/bin/env python3
"""Reads expected-failures.txt. As a program, checks that it agrees with the scripts and the README's known issues."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent


def read_expected_failures() -> dict[str, list[str]]:
    """The scripts of each open bug, by its id."""
    rows = [line.partition("#")[0].split() for line in (ROOT / "expected-failures.txt").read_text().splitlines()]
    return {row[0]: row[1:] for row in rows if row}


def list_inconsistencies() -> list[str]:
    scripts_by_id = read_expected_failures()
    known_issues = (ROOT.parent / "README.md").read_text().partition("\n## Known issues\n")[2]
    documented_ids = set(re.findall(r"^\| ([a-z]+\d+) \|", known_issues, re.MULTILINE))
    return [
        f"{bug_id} is in only one of expected-failures.txt and the README's known issues"
        for bug_id in sorted(documented_ids ^ scripts_by_id.keys())
    ] + [
        f"script {name} of {bug_id} does not exist"
        for bug_id, names in scripts_by_id.items()
        for name in names
        if not (ROOT / name).exists()
    ]


if __name__ == "__main__":
    sys.exit("\n".join(list_inconsistencies()) or 0)
