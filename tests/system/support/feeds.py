"""A consumer of `syncline feed read`."""

import json
import subprocess
from typing import Any

from fleet import Fleet, check_equal

Line = dict[str, Any]


def run_feed_command(
    fleet: Fleet, verb: str, site: str, *arguments: str, expected_code: int = 0
) -> subprocess.CompletedProcess[str]:
    command = [fleet.launcher, "feed", verb, fleet.root / site, *arguments]
    result = subprocess.run(command, encoding="utf-8", capture_output=True, timeout=300)
    check_equal(result.returncode, expected_code, f"exit code of feed {verb} {arguments} ({result.stderr})")
    return result


class Mirror:
    """A copy of the tables of `site` that is kept only from the feed `name`, with its cursor."""

    def __init__(self, fleet: Fleet, site: str, name: str = "mirror") -> None:
        self.fleet, self.site, self.name = fleet, site, name
        self.cursor: str | None = None
        self.rows_by_table: dict[str, dict[str, Line]] = {}

    def read_changes(self) -> list[Line]:
        """Apply one read, and return its lines without the commit."""
        arguments = ["--after", self.cursor] if self.cursor else []
        output = run_feed_command(self.fleet, "read", self.site, self.name, *arguments).stdout
        lines = [json.loads(line) for line in output.splitlines()]
        check_equal(lines[-1]["operation"], "commit", "the last operation")
        for line in lines:
            self.apply_line(line)
        return lines[:-1]

    def apply_line(self, line: Line) -> None:
        match line["operation"]:
            case "schema":
                self.rows_by_table = {name: rows for name, rows in self.rows_by_table.items() if name in line["tables"]}
            case "reload":
                self.rows_by_table[line["table"]] = {}
            case "upsert":
                self.rows_by_table[line["table"]][json.dumps(line["key"])] = line["row"]
            case "delete":
                self.rows_by_table[line["table"]].pop(json.dumps(line["key"]), None)
            case "commit":
                self.cursor = line["cursor"]

    def check_tables(self, *table_names: str) -> None:
        check_equal(sorted(self.rows_by_table), sorted(table_names), "the mirror's tables")
        for name in table_names:
            sql = 'SELECT * FROM "{}"'.format(name.replace('"', '""'))
            expected = json.loads(self.fleet.run_command("sql", self.site, "--json", sql).stdout)
            actual = self.rows_by_table[name].values()
            check_equal(format_rows(actual), format_rows(expected), f"the mirror of table {name}")

    def read_reloads(self, *table_names: str) -> dict[str, str]:
        """Read, compare all `table_names`, and return the reason of each reloaded table."""
        lines = self.read_changes()
        self.check_tables(*table_names)
        return {line["table"]: line["reason"] for line in lines if line["operation"] == "reload"}


def format_rows(rows: Any) -> list[str]:
    return sorted(json.dumps(row, sort_keys=True) for row in rows)


def create_mirror(fleet: Fleet, site: str, *arguments: str, name: str = "mirror") -> Mirror:
    run_feed_command(fleet, "create", site, name, *arguments)
    return Mirror(fleet, site, name)
