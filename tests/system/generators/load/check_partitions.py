#!/usr/bin/env python3
"""Checks a record of run_partitions.py. Usage: check_partitions.py RECORD [ROW], where ROW is TABLE/REGION/ID."""

import collections
import json
import sys
from collections.abc import Callable
from pathlib import Path

SHARED = "shared"
MODELED_TABLES = ("job", "line", "part")
LIST_RETENTION_DAYS = 30
DEVICE_HISTORY_DAYS = 10


def get_table(key: str) -> str:
    return key.split("/")[0]


def get_region(key: str) -> str:
    return key.split("/")[1]


def has_seen(event: dict, write: dict, region: str) -> bool:
    return write["id"] in event["ledger"].get(region, ())


def is_insert(write: dict, key: str) -> bool:
    return key not in write["rows"]


def get_written_values(write: dict, key: str) -> dict:
    return {name: value for name, value in (write["edits"][key] or {}).items() if not name.startswith("computed")}


def is_replaced_by_author(write: dict, writes: list[dict], key: str, name: str) -> bool:
    return any(
        other["site"] == write["site"] and (other["edits"][key] is None or name in other["edits"][key])
        for other in writes
        if other["id"] > write["id"]
    )


def format_entry_key(entry: dict) -> str:
    """Return TABLE/REGION/ID for an entry of `conflicts`, `quarantine` or `review`."""
    key = json.loads(entry["key"]) if isinstance(entry["key"], str) else entry["key"]
    key = list(key.values()) if isinstance(key, dict) else key if isinstance(key, list) else [key]
    return "/".join(map(str, [entry["table"], *([SHARED] if len(key) == 1 else []), *key]))


class Checker:
    def __init__(self, events: list[dict]) -> None:
        self.events = [event | {"index": index} for index, event in enumerate(events)]
        self.violations: collections.Counter[str] = collections.Counter()
        self.counts: collections.Counter[str] = collections.Counter()
        self.writes = sorted(self.find_events("write"), key=lambda write: write["id"])
        self.writes_by_row = collections.defaultdict(list)
        self.reset_indexes = collections.defaultdict(list)
        for event in self.find_events("reset"):
            self.reset_indexes[event["site"]].append(event["index"])
        for write in self.writes:
            for key in write["edits"]:
                self.writes_by_row[key].append(write)
        self.reads = [event for event in self.events if "rows" in event]
        for read in self.reads:
            read["ledger"] = {region: set(ids) for region, ids in read["ledger"].items()}
        self.initial_rows = self.find_events("initial")[0]["rows"]
        self.final_reads = {event["site"]: event for event in self.find_events("final")}
        self.migrations = self.find_events("migration")

    def find_events(self, kind: str) -> list[dict]:
        return [event for event in self.events if event["kind"] == kind]

    def add_violation(self, rule: str, site: str, message: str) -> None:
        self.violations[f"{rule} {site}"] += 1
        if self.violations[f"{rule} {site}"] <= 3:
            print(f"VIOLATION {rule} {site}: {message[:600]}")

    def count_resets(self, event: dict) -> int:
        return sum(index <= event["index"] for index in self.reset_indexes[event["site"]])

    def merge_row(self, key: str, writes: list[dict]) -> dict | None:
        """Apply `writes`, which are in timestamp order, by the merge rules."""
        row = dict(self.initial_rows.get(key, {}))
        is_visible = key in self.initial_rows
        for write in writes:
            if write["edits"][key] is None:
                row, is_visible = {}, False
            else:
                row |= get_written_values(write, key)
                is_visible |= is_insert(write, key)
        return row if is_visible else None

    def check_rows(self, read: dict) -> None:
        regions = {SHARED, *read["regions"]}
        if foreign_regions := ({get_region(key) for key in read["rows"]} | read["ledger"].keys()) - regions:
            self.add_violation("FOREIGN_ROW", read["site"], f"time={read['time']} regions={foreign_regions}")
        for key in self.initial_rows.keys() | self.writes_by_row.keys() | read["rows"].keys():
            if get_table(key) in MODELED_TABLES and get_region(key) in regions:
                writes = [write for write in self.writes_by_row.get(key, []) if has_seen(read, write, get_region(key))]
                expected, actual = self.merge_row(key, writes), read["rows"].get(key)
                if (expected is None) != (actual is None) or any(
                    value != expected.get(name) for name, value in (actual or {}).items() if "computed" not in name
                ):
                    message = f"time={read['time']} {key} is {actual}, expected {expected}"
                    self.add_violation("MERGE_RESULT", read["site"], message)
        mirror, jobs = (
            {key.split("/", 1)[1]: row["state"] for key, row in read["rows"].items() if get_table(key) == table}
            for table in ("local_mirror", "job")
        )
        self.counts["local_trigger_reads"] += bool(mirror)
        if mirror and mirror != jobs:
            self.add_violation("LOCAL_TRIGGER", read["site"], f"time={read['time']} {mirror.items() ^ jobs.items()}")

    def check_transactions(self, read: dict, previous: dict | None) -> None:
        site, regions = read["site"], {SHARED, *read["regions"]}
        first_missing_ids: dict[tuple, int] = {}
        for write in self.writes:
            visibilities = {has_seen(read, write, name) for name in write["written_regions"] if name in regions}
            # A reset site can write before it has regained its earlier transactions.
            author = (write["site"], self.count_resets(write))
            message = f"time={read['time']} id={write['id']} author={write['site']} {write['written_regions']}"
            if len(visibilities) == 2:
                self.add_violation("PARTIAL_TRANSACTION", site, message)
            elif visibilities == {True} and author in first_missing_ids:
                self.add_violation("TRANSACTION_ORDER", site, f"{message} without id={first_missing_ids.pop(author)}")
            elif visibilities == {False}:
                first_missing_ids.setdefault(author, write["id"])
                if read["kind"] == "final":
                    self.add_violation("MISSING_TRANSACTION", site, message)
                elif author == (site, self.count_resets(read)) and write["index"] < read["index"]:
                    self.add_violation("READ_YOUR_WRITES", site, message)
        if previous and self.count_resets(previous) == self.count_resets(read):
            self.counts["subscription_changes"] += set(previous["regions"]) != set(read["regions"])
            for region in regions & previous["ledger"].keys():
                if missing_ids := previous["ledger"][region] - read["ledger"].get(region, set()):
                    self.add_violation("REGRESSION", site, f"time={read['time']} {region} lacks ids={missing_ids}")

    def was_held_at_loss(self, write: dict, region: str, shows_loss: Callable[[dict], bool]) -> bool:
        """Return whether the author of `write` held `region` in its first read with the loss, and in the one before."""
        was_held = True
        for read in self.reads:
            if read["site"] == write["site"] and read["index"] > write["index"]:
                is_held = region == SHARED or region in read["regions"]
                if shows_loss(read):
                    return was_held and is_held
                was_held = is_held
        return False

    def check_conflicts(self, site: str, entries: list[dict], searched_entries: list[dict]) -> None:
        final = self.final_reads[site]
        listed_values = {(format_entry_key(entry), entry["value"]) for entry in entries}
        searched_values = {(format_entry_key(entry), entry["value"]) for entry in searched_entries}
        for entry in entries:
            key, value = format_entry_key(entry), entry["value"]
            self.counts[f"listed_{entry['kind']}"] += 1
            if get_table(key) not in MODELED_TABLES or value is None or entry["column"].startswith("computed"):
                continue
            writes, region = self.writes_by_row.get(key, []), get_region(key)
            own_writes = [w for w in writes if w["site"] == site and value in get_written_values(w, key).values()]
            has_concurrent_winner = any(
                (other["edits"][key] is None or (other["id"] > write["id"] and entry["column"] in other["edits"][key]))
                and other is not write
                and not has_seen(other, write, region)
                and not has_seen(write, other, region)
                for write in own_writes
                for other in writes
            )
            is_shown = final["rows"].get(key, {}).get(entry["column"]) == value and len(own_writes) == 1
            if is_shown or (entry["kind"] != "undetermined" and not has_concurrent_winner):
                self.add_violation("CONFLICT_EXCESS", site, f"is_shown={is_shown} {entry}")
        final_columns = {name for row in final["rows"].values() for name in row}
        for key, writes in self.writes_by_row.items():
            region = get_region(key)
            for write in writes if get_table(key) in MODELED_TABLES else []:
                if write["site"] != site or final["day"] - write["day"] >= LIST_RETENTION_DAYS:
                    continue
                later_writes = [other for other in writes if other["id"] > write["id"]]
                for name, value in get_written_values(write, key).items():
                    replacing_writes = [w for w in later_writes if w["edits"][key] is None or name in w["edits"][key]]
                    if (
                        isinstance(value, str)
                        and name in final_columns
                        and self.final_reads["hq"]["rows"].get(key, {}).get(name) != value
                        and not any(has_seen(other, write, region) for other in replacing_writes)
                    ):
                        # Only headquarters can list a write that loses after its author has left the partition.
                        winners = replacing_writes + [
                            w for w in writes if w["edits"][key] is None and not has_seen(write, w, region)
                        ]
                        is_held = region == SHARED or self.was_held_at_loss(
                            write, region, lambda read: any(has_seen(read, winner, region) for winner in winners)
                        )
                        self.counts["expected_conflicts" if is_held else "expected_conflicts_after_leaving"] += 1
                        if (key, value) not in listed_values and (is_held or (key, value) not in searched_values):
                            self.add_violation("CONFLICT_UNLISTED", site, f"{key} {name}={value} is_held={is_held}")

    def check_dropped_values(self, site: str, entries: list[dict]) -> None:
        dropped_values = {
            (format_entry_key(entry), value)
            for entry in entries
            for value in entry["values"].values()
            if entry["reason"] == "dropped"
        }
        possible_values = set()
        for migration in self.migrations:
            name = migration["dropped_column"]
            for key, writes in self.writes_by_row.items():
                region = get_region(key)
                for write in writes:
                    value = get_written_values(write, key).get(name)
                    if value is None:
                        continue
                    is_late = write["id"] not in migration["ledger_before"].get(region, ())
                    if is_late or (site in ("hq", write["site"]) and self.reset_indexes[site]):
                        possible_values.add((key, value))
                    if (
                        write["id"] not in migration["ledger_after"].get(region, ())
                        and site in ("hq", write["site"])
                        and self.final_reads[site]["day"] - write["day"] < LIST_RETENTION_DAYS
                        and (
                            site == "hq"
                            or self.was_held_at_loss(
                                write, region, lambda read: read["version"] >= migration["version"]
                            )
                        )
                        and not any(
                            other["id"] > write["id"] and (other["edits"][key] is None or name in other["edits"][key])
                            for other in writes
                        )
                        and self.merge_row(key, writes) is not None
                    ):
                        self.counts["expected_dropped_values"] += 1
                        if (key, value) not in dropped_values:
                            self.add_violation("DROPPED_UNLISTED", site, f"{key} {value} author={write['site']}")
        for key, value in dropped_values:
            if (key, value) not in possible_values and not str(value).isupper():
                self.add_violation("DROPPED_EXCESS", site, f"{key} {value}")
        for entry in entries:
            self.counts[f"listed_{entry['reason']}"] += 1

    def check_missed_edits(self, site: str, entries: list[dict]) -> None:
        """A late value that a copy's source row shows is listed exactly if work on the new schema hides it."""
        for migration in (migration for migration in self.migrations if migration["change"] == "copy"):
            version, rows = migration["version"], self.final_reads["hq"]["rows"]
            listed = {
                (format_entry_key(entry), value): entry["reason"]
                for entry in entries
                if entry["reason"] != "dropped" and entry["version"] == version
                for value in entry["values"].values()
            }
            for key, writes in self.writes_by_row.items():
                old_writes = [write for write in writes if write["version"] < version and get_table(key) == "job"]
                source, copy_key = self.merge_row(key, old_writes) or {}, key.replace("job", f"copy{version}", 1)
                new_writes = self.writes_by_row.get(copy_key, [])
                for write in old_writes:
                    for name in "state", "note":
                        value, region = get_written_values(write, key).get(name), get_region(key)
                        if not isinstance(value, str) or source.get(name) != value:
                            continue
                        message = f"version={version} {key} {value} author={write['site']}"
                        if rows.get(copy_key, {}).get(name) == value:
                            if listed.get((key, value)) == "missed_migration" and not new_writes:
                                self.add_violation("MISSED_EXCESS", site, message)
                        elif (
                            write["id"] not in migration["ledger_after"].get(region, ())
                            and (
                                site == "hq" or (site == write["site"] and region in self.final_reads[site]["regions"])
                            )
                            and self.final_reads[site]["day"] - write["day"] < LIST_RETENTION_DAYS
                            and not is_replaced_by_author(write, writes, key, name)
                            and not any(
                                other["site"] == write["site"] or other["rows"][copy_key][name] == value
                                for other in new_writes
                            )
                        ):
                            self.counts["expected_missed_edits"] += 1
                            if (key, value) not in listed:
                                self.add_violation("MISSED_UNLISTED", site, message)

    def check_orphans(self, site: str, entries: list[dict]) -> None:
        rows = self.final_reads[site]["rows"]
        orphans = {
            key
            for key, row in rows.items()
            if get_table(key) == "line" and f"job/{get_region(key)}/{row['job_id']}" not in rows
        }
        listed = {format_entry_key(entry) for entry in entries if entry["kind"] == "foreign_key"}
        expected = {
            key
            for key in orphans
            for write in self.writes_by_row[key][-1:]
            if not site.startswith("laptop")
            or (write["site"] == site and self.final_reads[site]["day"] - write["day"] < DEVICE_HISTORY_DAYS)
        }
        self.counts["expected_orphans"] += len(expected)
        if expected - listed or listed - orphans:
            self.add_violation("REVIEW", site, f"unlisted={expected - listed} excess={listed - orphans}")

    def check_copy(self, migration: dict) -> None:
        """The copy has the rows of the older versions' edits. A correction yields to the new schema's writes."""
        table, rows = f"copy{migration['version']}", self.final_reads["hq"]["rows"]
        for source_key in self.initial_rows.keys() | self.writes_by_row.keys():
            if get_table(source_key) != "job":
                continue
            key = source_key.replace("job", table, 1)
            old_writes = [w for w in self.writes_by_row.get(source_key, []) if w["version"] < migration["version"]]
            source, new_edits = self.merge_row(source_key, old_writes), [
                write["edits"][key] for write in self.writes_by_row.get(key, [])
            ]
            expected = source and {name: source.get(name) for name in ("state", "note")}
            actual = rows.get(key)
            if None in new_edits:
                expected = None
            elif new_edits:
                self.counts["corrected_rows_with_new_writes"] += 1
                expected = (expected or actual or {}) | new_edits[-1]
            self.counts["corrected_row_checks"] += 1
            if actual != expected:
                self.add_violation("CORRECTION_RESULT", "hq", f"{key} is {actual}, expected {expected}")

    def check_events(self) -> None:
        previous_reads: dict[str, dict] = {}
        for read in self.reads:
            self.check_rows(read)
            self.check_transactions(read, previous_reads.get(read["site"]))
            previous_reads[read["site"]] = read
        clock_errors: dict[str, int] = {}
        for event in self.events:
            self.counts[event["kind"]] += 1
            if event["kind"] == "clock_error":
                clock_errors[event["site"]] = event["error_s"]
            elif event["kind"] == "sync" and event["exit_code"] == 0 and clock_errors.get(event["site"]):
                self.add_violation("CLOCK_REFUSAL", event["site"], f"time={event['time']}")
            elif event["kind"] == "client_error":
                self.add_violation("CLIENT_ERROR", event["site"], f"time={event['time']} {event['message']}")
            elif event["kind"] == "convergence" and not event["has_converged"]:
                self.add_violation("NO_CONVERGENCE", "fleet", f"time={event['time']}")
            elif event["kind"] == "lists":
                site = event["site"]
                self.check_conflicts(site, event["conflicts"]["conflicts"], event["search"]["conflicts"])
                self.check_dropped_values(site, event["quarantine"]["dropped_values"])
                self.check_missed_edits(site, event["quarantine"]["dropped_values"])
                self.check_orphans(site, event["review"]["entries"])
                if groups := event["quarantine"]["quarantined_edit_count"] and event["quarantine"]["groups"]:
                    self.add_violation("HELD", site, str(groups))
                if event["differences"]:
                    self.add_violation("REPAIRED_DIFFERENCE", site, f"differences={event['differences']}")
                if event["disclosing_files"]:
                    self.add_violation("DISCLOSURE", site, str(event["disclosing_files"]))
        for migration in self.migrations:
            if migration["change"] == "copy":
                self.check_copy(migration)


def check_record(events: list[dict]) -> dict[str, int]:
    """Print the first violations of each rule and site, and return their counts."""
    checker = Checker(events)
    checker.check_events()
    print("RESULT", json.dumps(dict(sorted(checker.counts.items()))))
    return dict(checker.violations)


def print_row_history(events: list[dict], key: str) -> None:
    writes = Checker(events).writes_by_row[key]
    for write in writes:
        unseen_ids = [w["id"] for w in writes if w["id"] < write["id"] and not has_seen(write, w, get_region(key))]
        fields = {name: write[name] for name in ("id", "time", "day", "site", "version", "action")}
        print(*(f"{name}={value}" for name, value in fields.items()), write["edits"][key], f"unseen={unseen_ids}")


if __name__ == "__main__":
    recorded_events = json.loads(Path(sys.argv[1]).read_text())
    if len(sys.argv) > 2:
        print_row_history(recorded_events, sys.argv[2])
    else:
        sys.exit(bool(check_record(recorded_events)))
