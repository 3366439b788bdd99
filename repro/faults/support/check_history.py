#!/usr/bin/env python3
"""Checks the record of run_load.py against a model of the merge rules. Usage: check_history.py RUN_DIRECTORY [ROW]

Every read must equal the fold of exactly the transactions that its ledger shows. With ROW (such as item/3), prints that
row's edits instead. README.md maps each rule to its promises.
"""

import bisect
import collections
import json
import re
import sys
from pathlib import Path

NEVER = float("-inf")
BASE_TIME = -1e12


class RowModel:
    """Lower and upper bounds of the latest INSERT, DELETE and write per column among the visible edits of one row."""

    def __init__(self) -> None:
        self.bounds = collections.defaultdict(lambda: (NEVER, NEVER, None))
        self.replaced = set()

    def add_write(self, target: str, edit: dict) -> None:
        low, high, value = self.bounds[target]
        self.bounds[target] = (
            max(low, edit["low"]),
            max(high, edit["high"]),
            edit["value"] if edit["low"] > low else value,
        )


class Checker:
    def __init__(self, root: Path) -> None:
        self.root, self.plan = root, json.loads((root / "plan.json").read_text())
        self.versions = self.plan["versions"]
        self.events = self.load_records(root / "events.jsonl")
        self.histories = {path.stem: self.load_records(path) for path in sorted((root / "history").iterdir())}
        self.violations, self.counts = collections.defaultdict(dict), collections.Counter()
        self.transactions, self.edits, self.row_edits = {}, {}, collections.defaultdict(list)
        self.derived, self.defaults = {}, {}
        for number, version in enumerate(self.versions[1:], 1):
            self.derived |= {identity: (source, number) for identity, source in version["derived"].items()}
            self.defaults |= {identity: (value, number) for identity, value in version["defaults"].items()}
        for table in self.versions[1]["tables"].values():
            self.defaults |= {identity: ("base", 1) for identity in table["columns"].values()}

    @staticmethod
    def load_records(path: Path) -> list[dict]:
        records = []
        for line in path.read_text().splitlines():
            try:
                records.append(json.loads(line))
            except ValueError:
                pass
        return records

    def add_violation(self, rule: str, key: object, time: float, text: str) -> None:
        entry = self.violations[rule].setdefault(key, [time, time, text])
        entry[1] = time

    def find_events(self, kind: str, site: str | None = None) -> list[dict]:
        return [event for event in self.events if event["kind"] == kind and site in (None, event.get("site"))]

    def find_doubt_start(self, transaction: dict) -> float | None:
        """An unsent edit between a suspension and a fast clock may move back (CLOCK-2). Return that suspension's
        time."""
        if not self.plan.get("days"):
            return None
        time, site = transaction["edit_time"], transaction["site"]
        advance_time = max(
            [event["time"] for event in self.find_events("advance") if event["time"] < time], default=None
        )
        error_time = min(
            [
                event["time"]
                for event in self.find_events("clock", site)
                if event["time"] > time and event["skew_s"] > 0
            ],
            default=None,
        )
        if (
            advance_time is None
            or error_time is None
            or any(
                event["code"] == 0 and advance_time < event["start"] and event["time"] < error_time
                for event in self.find_events("round", site)
            )
        ):
            return None
        return advance_time - 1

    def load_transactions(self) -> None:
        for site, records in self.histories.items():
            for record in records:
                key = (record.get("author"), record.get("sequence"))
                if record["kind"] == "read":
                    last_read = record
                elif record["kind"] == "prepare":
                    if self.transactions.get(key, {}).get("is_confirmed"):
                        self.add_violation(
                            "READ_YOUR_WRITES", key, record["time"], f"{site} lost confirmed transaction {key}"
                        )
                    self.transactions[key] = record | dict(site=site, seen=last_read["ledger"], is_confirmed=False)
                elif record["kind"] == "commit":
                    self.transactions[key].update(is_confirmed=True, commit_time=record["time"])
                elif record["kind"] == "error":
                    self.add_violation(
                        "CLIENT_ERROR", (site, record["message"]), record["time"], f"{site}: {record['message']}"
                    )
        maxima = collections.Counter()
        for records in self.histories.values():
            for record in records:
                for author, (_, maximum) in record.get("ledger", {}).items():
                    maxima[author] = max(maxima[author], maximum)
        self.transactions = {
            key: value for key, value in self.transactions.items() if value["is_confirmed"] or key[1] <= maxima[key[0]]
        }
        assigned_rows = {}
        for transaction in sorted(self.transactions.values(), key=lambda value: value["edit_time"]):
            low = high = transaction["edit_time"]
            skew_s = transaction["skew_s"]
            if abs(skew_s) > 2:  # The documented tolerance of a restamped edit. An edit in doubt can keep a slow time.
                low, high = low - 10 + min(skew_s, 0), high + (skew_s + 1 if 0 < skew_s <= 300 else 3)
            elif start_time := self.find_doubt_start(transaction):
                low = start_time
            for author, (_, maximum) in transaction["seen"].items():
                high = max(high, self.transactions.get((author, maximum), {}).get("high", NEVER) + 1e-5)
            transaction["high"] = high
            for index, edit in enumerate(transaction["edits"]):
                edit.update(low=low + index * 1e-6, high=high + index * 1e-6, transaction=transaction)
                self.edits[edit["value"]] = edit
                self.row_edits[edit["row"]].append(edit)
                self.counts["edits"] += self.plan["group_rows"] if edit["row"].startswith("bulk") else 1
                if edit["is_assigned"]:
                    other = assigned_rows.setdefault(edit["row"], edit["value"])
                    if other != edit["value"] or not 2**32 <= int(edit["row"].split("/")[1]) < 2 ** (
                        63 if self.plan.get("upgrade") else 53
                    ):
                        is_copy = other != edit["value"] and other[:2] == edit["value"][:2]
                        self.add_violation(
                            "KNOWN_K4" if is_copy else "ASSIGNED_KEY",
                            edit["row"],
                            low,
                            f"{edit['row']}: {other}, {edit['value']}",
                        )
        self.counts["transactions"] = len(self.transactions)

    def get_identities(self, version: int) -> set[str]:
        return {
            part
            for table in self.versions[version]["tables"].values()
            for identity in table["columns"].values()
            for part in identity.split("|")
        }

    def transform_value(self, value: str, identity: str, from_version: int, to_version: int) -> str:
        return value + "".join(
            f"+{number}"
            for number in range(from_version + 1, to_version + 1)
            if identity in self.versions[number]["transformed"]
        )

    def get_default(self, identity: str, version: int) -> str | None:
        if identity in self.derived:
            source, number = self.derived[identity]
            value = self.get_default(source, number - 1)
            return value and f"{value}~{number}"
        if identity in self.defaults:
            return self.transform_value(self.defaults[identity][0], identity, self.defaults[identity][1], version)
        return None

    def fold_transaction(self, models: dict, transaction: dict) -> None:
        for edit in transaction["edits"]:
            model = models[edit["row"]]
            if edit["kind"] != "update":
                model.add_write(edit["kind"], edit)
            for identity in edit["columns"]:
                model.add_write(identity, edit)
                for output, (source, number) in self.derived.items():
                    if source == identity and transaction["version"] < number:
                        model.add_write("input:" + output, edit)
            model.replaced |= get_replaced_values(edit)

    def check_cell(self, model: RowModel, row_id: str, identity: str, value: str | None, read: dict) -> str | None:
        delete_low, delete_high, delete_value = model.bounds["delete"]
        newer = [
            model.bounds[target][2]
            for target in (identity, "input:" + identity)
            if model.bounds[target][0] > delete_high
        ]
        edit = self.edits.get(get_base_value(value))
        if edit is None:
            default = self.get_default(identity, read["version"])
            if get_base_value(default) == "base" and (delete_value or row_id.startswith("assigned")):
                default = None  # Only an adopted row has the value 'base'.
            if newer or value != default:
                return f"expected {newer[0] if newer else default}"
            return None
        transaction, target = edit["transaction"], identity
        if identity in edit["columns"]:
            expected = self.transform_value(edit["value"], identity, transaction["version"], read["version"])
        elif (
            identity in self.derived
            and self.derived[identity][0] in edit["columns"]
            and transaction["version"] < self.derived[identity][1]
        ):
            source, number = self.derived[identity]
            expected, target = (
                self.transform_value(edit["value"], source, transaction["version"], number - 1) + f"~{number}",
                "input:" + identity,
            )
            if model.bounds[identity][0] > delete_high:
                return f"expected the direct write {model.bounds[identity][2]}"
        else:
            return "the value was written to another column"
        if edit["row"] != row_id or value != expected:
            return f"the write was {expected} in {edit['row']}"
        if transaction["sequence"] > read["ledger"].get(transaction["author"], [0, 0])[1]:
            return "its transaction is not in the ledger"
        if edit["high"] < model.bounds[target][0]:
            return f"expected {model.bounds[target][2]}, later by {model.bounds[target][0] - edit['high']:.3f} s"
        if edit["high"] < delete_low:
            return f"it precedes the DELETE {delete_value}"
        if (identity, edit["value"]) in model.replaced:
            return "a visible edit replaced it knowingly"
        return None

    def check_row(self, model: RowModel, row_id: str, row: dict | None, read: dict) -> str | None:
        insert_low, insert_high, insert_value = model.bounds["insert"]
        if not row_id.startswith("assigned"):
            insert_low, insert_high = max(insert_low, BASE_TIME), max(insert_high, BASE_TIME)
        delete_low, delete_high, delete_value = model.bounds["delete"]
        if row is None:
            return f"is absent after INSERT {insert_value}" if insert_low > delete_high else None
        if insert_high <= delete_low:
            return f"is present as {row} after DELETE {delete_value}"
        for identity, value in row.items():
            if problem := self.check_cell(model, row_id, identity, value, read):
                return f"{identity} = {value}: {problem}"
        return None

    def check_reads(self, site: str) -> tuple[dict, dict]:
        rows, visible, models, problems, confirmed, last_read = {}, {}, collections.defaultdict(RowModel), {}, {}, None
        reset_times = [event["time"] for event in self.find_events("reset", site)]
        parents = {event["author"]: event["parent"] for event in self.find_events("incarnation")}
        revocation_time = min([event["time"] for event in self.find_events("revoke_depot")], default=float("inf"))
        for read in self.histories[site]:
            if read["kind"] == "start":
                touched, rows, author = set(rows) | set(models), {}, read["author"]
            elif read["kind"] == "commit":
                confirmed[author] = read["sequence"]
            if read["kind"] != "read":
                continue
            time, ledger = read["time"], read["ledger"]
            self.counts["reads"] += 1
            for rule, text in read["anomalies"]:
                self.add_violation(rule, (site, text[:8]), time, f"{site}: {text}")
            if ledger.get(author, [0, 0])[1] < confirmed.get(author, 0):
                self.add_violation(
                    "READ_YOUR_WRITES",
                    site,
                    time,
                    f"{site} shows {ledger.get(author)} of {confirmed[author]} own transactions",
                )
            if (read["local_sequence"] or 0) < confirmed.get(author, 0):
                self.add_violation(
                    "LOCAL_TABLE",
                    site,
                    time,
                    f"{site}: local_journal ends at {read['local_sequence']} of {confirmed[author]}",
                )
            if read["pin"] and read["version"] > read["pin"]:
                self.add_violation("PIN", site, time, f"{site}: version {read['version']} above pin {read['pin']}")
            lost = {
                name: (maximum, ledger.get(name, [0, 0])[1])
                for name, maximum in visible.items()
                if ledger.get(name, [0, 0])[1] < maximum
            }
            if lost or (last_read and read["version"] < last_read["version"]):
                if (
                    not any(last_read["time"] <= reset_time <= time for reset_time in reset_times)
                    and time < revocation_time
                ):
                    self.add_violation(
                        "REGRESSION",
                        (site, time),
                        time,
                        f"{site}: transactions disappeared: {lost}, held={read['held']}",
                    )
                touched |= set(models)
                visible, models = {}, collections.defaultdict(RowModel)
            for name, (count, maximum) in ledger.items():
                if count != maximum:
                    self.add_violation(
                        "TRANSACTION_ORDER", (site, name), time, f"{site} shows {count} of {name}'s first {maximum}"
                    )
                for sequence in range(visible.get(name, 0) + 1, maximum + 1):
                    transaction = self.transactions[name, sequence]
                    self.fold_transaction(models, transaction)
                    touched.update(edit["row"] for edit in transaction["edits"])
                    transaction.setdefault("arrival_versions", {}).setdefault(
                        site, last_read["version"] if last_read else 0
                    )
                    if transaction["site"] != site:
                        transaction["first_arrival_time"] = min(time, transaction.get("first_arrival_time", time))
                    parent = parents.get(name)
                    if parent and transaction["seen"].get(parent, [0, 0])[1] > ledger.get(parent, [0, 0])[1]:
                        self.add_violation(
                            "KNOWN_K19",
                            (site, name),
                            time,
                            f"{site} shows {name}:{sequence} before {parent}:{transaction['seen'][parent][1]}",
                        )
                visible[name] = maximum
            rows.update(read["changes"])
            if all(count == maximum for count, maximum in ledger.values()):
                for row_id in touched | set(read["changes"]) | set(problems):
                    self.counts["row_checks"] += 1
                    if problem := self.check_row(models[row_id], row_id, rows.get(row_id), read):
                        self.add_violation(
                            "MERGE_RESULT",
                            (site, row_id, problems.setdefault(row_id, time)),
                            time,
                            f"{site} v{read['version']} pin={read['pin']} held={read['held']} {row_id} {problem}",
                        )
                    else:
                        problems.pop(row_id, None)
                touched = set()
            else:
                touched |= set(read["changes"])
            last_read = read
        if site in self.get_final_sites():
            for row_id in problems:
                self.add_violation(
                    "FINAL_CONTENTS",
                    (site, row_id),
                    last_read["time"],
                    f"{site} {row_id} {self.check_row(models[row_id], row_id, rows.get(row_id), last_read)}",
                )
        return {key: row for key, row in rows.items() if row}, visible

    def get_final_sites(self) -> dict[str, dict]:
        return {event["site"]: event for event in self.find_events("final")}

    def check_rounds(self) -> None:
        reads = {
            site: [record for record in records if record["kind"] == "read"] for site, records in self.histories.items()
        }
        for event in self.find_events("round"):
            site, depot, result = event["site"], event["depot"], event["result"]
            self.counts[f"round_exit_{event['code']}"] += 1
            self.counts["snapshot_loads"] += bool(result.get("is_snapshot_loaded"))
            if event["code"] not in (0, 5) or depot not in reads:
                continue
            if event["skew_s"] is not None and abs(event["skew_s"]) > 305:
                self.add_violation(
                    "CLOCK_REFUSAL",
                    (site, event["time"]),
                    event["time"],
                    f"{site}: exit {event['code']} at {depot} with skew_s={event['skew_s']}",
                )
            before_index = bisect.bisect(reads[depot], event["start"], key=lambda read: read["time"]) - 1
            after_index = bisect.bisect(reads[site], event["time"], key=lambda read: read["start"])
            if before_index < 0 or after_index == len(reads[site]):
                continue
            before, after = reads[depot][before_index], reads[site][after_index]
            if any(
                before["time"] < reset["time"] < after["time"]
                for reset in self.find_events("reset", site) + self.find_events("reset", depot)
            ):
                continue
            missing = {
                name: (after["ledger"].get(name, [0, 0])[1], maximum)
                for name, (_, maximum) in before["ledger"].items()
                if after["ledger"].get(name, [0, 0])[1] < maximum
            }
            self.counts["round_checks"] += 1
            if missing and not after["held"] and event["code"] == 0:
                self.add_violation(
                    "INCOMPLETE_ROUND",
                    (site, event["time"]),
                    event["time"],
                    f"{site}: exit 0 at {depot} after {event['time'] - event['start']:.1f} s, nothing held, (shown, depot's): {missing}",
                )

    def check_conflicts(self, site: str, final: dict, rows: dict) -> None:
        listed = collections.defaultdict(set)
        for _, _, _, value, kind, *_ in final["conflicts"]:
            listed[get_base_value(value)].add(kind)
        listed_rows = {
            (table.split("_")[0], re.sub(r"\D", "", str(key)))
            for table, key, column, *_ in final["conflicts"]
            if column is None
        }
        final_identities = self.get_identities(final["version"])
        min_offset_s = max([event["offset_s"] for event in self.find_events("advance")], default=0) - 29 * 86400
        has_loaded_snapshot = final.get("has_loaded_snapshot") or any(
            event["result"].get("is_snapshot_loaded") for event in self.find_events("round", site)
        )
        unlisted_rule = "KNOWN_K26" if has_loaded_snapshot and self.plan["history_seconds"] else "CONFLICT_UNLISTED"
        for row_id, edits in self.row_edits.items():
            replaced = set().union(*map(get_replaced_values, edits))
            for index, edit in enumerate(edits):
                if (
                    edit["transaction"]["site"] != site
                    or edit["kind"] != "update"
                    or edit["transaction"].get("offset_s", 0) < min_offset_s
                ):
                    continue
                transaction = edit["transaction"]
                is_known_loss = all(
                    other["transaction"]["author"] == transaction["author"]
                    or transaction["sequence"] <= other["transaction"]["seen"].get(transaction["author"], [0, 0])[1]
                    for other in edits[index + 1 :]
                )
                for identity in edit["columns"]:
                    is_own = any(
                        other["transaction"]["site"] == site
                        and (other["kind"] == "delete" or identity in other["columns"])
                        and other["transaction"]["edit_time"] < transaction.get("first_arrival_time", float("inf"))
                        for other in edits[index + 1 :]
                    )
                    is_current = get_base_value((rows.get(row_id) or {}).get(identity)) == edit["value"]
                    if (
                        identity in final_identities
                        and not is_own
                        and not is_current
                        and (identity, edit["value"]) not in replaced
                    ):
                        self.counts["expected_conflicts"] += 1
                        if edit["value"] not in listed and tuple(row_id.split("/")) not in listed_rows:
                            self.add_violation(
                                unlisted_rule,
                                edit["value"],
                                edit["low"],
                                f"{site} {row_id} {identity} = {edit['value']}",
                            )
                if (
                    is_known_loss
                    and all(other["kind"] != "delete" for other in edits)
                    and "overwritten" in listed.get(edit["value"], ())
                    and not self.find_events("clock")
                ):
                    self.add_violation(
                        "CONFLICT_SPURIOUS", edit["value"], edit["low"], f"{site} {row_id} {edit['value']}"
                    )

    def check_dropped_values(self, site: str, final: dict) -> None:
        listed = {get_base_value(value) for value in final["dropped_values"]}
        for edit in self.edits.values():
            version = edit["transaction"].get("arrival_versions", {}).get(site, 0)
            table_id = edit["row"].split("/")[0]
            if version <= edit["transaction"]["version"] or table_id == "bulk":
                continue
            for identity in set(edit["columns"]) - self.get_identities(version):
                is_overwritten = any(
                    other["transaction"]["site"][:2] == edit["transaction"]["site"][:2]
                    and other is not edit
                    and other["transaction"]["edit_time"] >= edit["transaction"]["edit_time"]
                    and (other["kind"] == "delete" or identity in other["columns"])
                    for other in self.row_edits[edit["row"]]
                )
                self.counts["expected_dropped_values"] += not is_overwritten
                if not is_overwritten and edit["value"] not in listed:
                    self.add_violation(
                        "DROPPED_UNLISTED",
                        (site, edit["value"]),
                        edit["low"],
                        f"{site} {edit['row']} {identity} = {edit['value']}",
                    )

    def check_run(self) -> int:
        self.load_transactions()
        final_sites = self.get_final_sites()
        results = {site: self.check_reads(site) for site in self.histories}
        self.check_rounds()
        copied_sites = {
            event["site"][:2]
            for event in self.find_events("reset") + self.find_events("incarnation")
            if not event.get("is_power_loss")
        }
        for site, final in final_sites.items():
            rows, visible = results[site]
            missing = sorted(
                key
                for key, transaction in self.transactions.items()
                if transaction["is_confirmed"] and key[1] > visible.get(key[0], 0)
            )
            if missing:
                self.add_violation(
                    "MISSING_TRANSACTION", site, final["time"], f"{site} lacks {len(missing)}: {missing[:3]}"
                )
                continue
            if rows != results["hq"][0]:
                keys = [
                    key for key in rows.keys() | results["hq"][0].keys() if rows.get(key) != results["hq"][0].get(key)
                ]
                self.add_violation(
                    "DIVERGENCE", site, final["time"], f"{site} differs from hq in {len(keys)} rows: {keys[:5]}"
                )
            if site[:2] not in copied_sites and not self.plan.get("upgrade"):
                self.check_conflicts(site, final, rows)
                if final["dropped_values"] is not None:
                    self.check_dropped_values(site, final)
        for event in self.find_events("violation"):
            self.add_violation(event["rule"], event["time"], event["time"], event["text"])
        self.counts["faults"] = len(self.find_events("fault"))
        self.counts["migrations"] = len(self.find_events("migration"))
        for rule, entries in sorted(self.violations.items()):
            for first, last, text in sorted(entries.values())[:8]:
                print(f"{rule} at {first - self.plan['start']:.1f}..{last - self.plan['start']:.1f} s: {text[:700]}")
        summary = {rule: len(entries) for rule, entries in self.violations.items()}
        print(f"RESULT seed={self.plan['seed']} violations={summary} counts={dict(sorted(self.counts.items()))}")
        return int(any(not rule.startswith("KNOWN") for rule in summary))

    def print_row(self, row_id: str) -> None:
        self.load_transactions()
        for edit in self.row_edits[row_id]:
            transaction = edit["transaction"]
            print(
                f"{transaction['edit_time'] - self.plan['start']:.3f} v{transaction['version']} skew_s={transaction['skew_s']}",
                edit["value"],
                edit["kind"],
                edit["columns"],
                "over",
                edit["previous"],
            )


def get_base_value(value: object) -> str | None:
    return re.split(r"[+~]", value)[0] if isinstance(value, str) else None


def get_replaced_values(edit: dict) -> set[tuple[str, str | None]]:
    return {
        (identity, get_base_value(value))
        for identity, value in (edit["previous"] or {}).items()
        if edit["kind"] == "delete" or identity in edit["columns"]
    }


if __name__ == "__main__":
    checker = Checker(Path(sys.argv[1]))
    sys.exit(checker.print_row(sys.argv[2]) if len(sys.argv) > 2 else checker.check_run())
