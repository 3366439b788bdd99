#!/usr/bin/env python3
"""Writes docs/known-issues.md and the README's section from known-issues/*.md. With --check, only compares them."""

import re
import sys
from dataclasses import dataclass
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
ROOT = SCRIPT_DIRECTORY.parents[1]
CLASSES = ("loss", "wrong", "security", "crash", "stuck", "silent", "other")
SCRIPT_MARKS = ("listed", "race", "open")
PAGE_INTRODUCTION = """\
<!-- tests/system/known_issues.py writes this page from known-issues/*.md. -->

# Known issues

These are the open bugs, worst first. **Those of class `loss` can lose saved data.** [Where the promises end](guarantees.md#where-the-promises-end) lists further limits.
In the source tree, `known-issues/ID.md` names the scripts that show each.

Priority 1 takes only plain use, one ordinary fault or a documented procedure. Priority 2 is any other loss, wrong answer, access hole, crash or hang, and 3 is any other broken promise.
Class `wrong` is a wrong row or report, `stuck` stops sync, a save or a command, and `silent` is a loss or failure that is not reported.

| Id | Priority | Class | Effect and workaround |
|---|---|---|---|
"""


@dataclass(frozen=True)
class KnownIssue:
    """`marks_by_script` has one of SCRIPT_MARKS for each script. An issue with a `summary` is in the README."""

    issue_id: str
    priority: int
    class_name: str
    marks_by_script: dict[str, str]
    summary: str | None
    description: str


def read_issue(path: Path) -> KnownIssue:
    header, _, description = path.read_text().removeprefix("---\n").partition("\n---\n")
    fields = {name: value.strip() for name, _, value in (line.partition(":") for line in header.splitlines())}
    scripts = [word.rpartition(":") for word in fields.get("scripts", "").split()]
    marks_by_script = {name: mark or "listed" for mark, _, name in scripts}
    requirements = {
        "only the fields priority, class, scripts and summary": fields.keys()
        <= {"priority", "class", "scripts", "summary"},
        "a priority of 1, 2 or 3": fields.get("priority") in ("1", "2", "3"),
        f"a class among {CLASSES}": fields.get("class") in CLASSES,
        "a summary at priority 1": fields.get("priority") != "1" or "summary" in fields,
        "a description after the second '---'": description.strip(),
        f"only marks among {SCRIPT_MARKS}": set(marks_by_script.values()) <= set(SCRIPT_MARKS),
    } | {f"an existing script {name}": (SCRIPT_DIRECTORY / name).exists() for name in marks_by_script}
    for requirement, is_met in requirements.items():
        if not is_met:
            sys.exit(f"{path} needs {requirement}")
    return KnownIssue(
        path.stem,
        int(fields["priority"]),
        fields["class"],
        marks_by_script,
        fields.get("summary"),
        " ".join(description.split()),
    )


def read_issues() -> list[KnownIssue]:
    """Return the issues, worst first."""
    issues = map(read_issue, ROOT.glob("known-issues/*.md"))
    return sorted(issues, key=lambda issue: (issue.priority, CLASSES.index(issue.class_name), issue.issue_id))


def read_expected_failures() -> dict[str, str]:
    """Return the mark of each script that shows a known issue."""
    return {name: mark for issue in read_issues() for name, mark in issue.marks_by_script.items()}


def format_page(issues: list[KnownIssue]) -> str:
    return PAGE_INTRODUCTION + "".join(
        f"| {issue.issue_id} | {issue.priority} | {issue.class_name} | {issue.description.replace('](../docs/', '](')} |\n"
        for issue in issues
    )


def format_readme_section(issues: list[KnownIssue]) -> str:
    """The count is rounded, so that concurrent changes of single issues leave it right."""

    def format_summaries(is_loss: bool) -> str:
        selected = [issue for issue in issues if issue.summary and (issue.class_name == "loss") == is_loss]
        return "".join(f"- {issue.summary} ({issue.issue_id})\n" for issue in selected)

    return (
        "## Known issues\n\n<!-- tests/system/known_issues.py writes this section from known-issues/*.md. -->\n\n"
        f"[Over {(len(issues) - 1) // 10 * 10} bugs](docs/known-issues.md) are open."
        " **Ordinary use can lose saved data in these cases:**\n\n"
        f"{format_summaries(True)}\nThese other bugs take only plain use or one ordinary fault:\n\n"
        f"{format_summaries(False)}"
    )


def main() -> None:
    issues = read_issues()
    readme, page = ROOT / "README.md", ROOT / "docs/known-issues.md"
    section = format_readme_section(issues)
    texts = {
        page: format_page(issues),
        readme: re.sub(r"## Known issues\n.*?(?=\n## |\Z)", lambda _: section, readme.read_text(), flags=re.DOTALL),
    }
    for path, text in texts.items():
        if "--check" not in sys.argv:
            path.write_text(text)
        elif path.read_text() != text:
            sys.exit(f"{path} does not match known-issues/*.md; run tests/system/known_issues.py")


if __name__ == "__main__":
    main()
