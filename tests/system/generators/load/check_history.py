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

from correction_load import compute_corrected_rows
from correction_waits import HoldClassifier
from typed_load import TYPED_TABLES, build_row_id, decode_value, invert_cell, is_typed_row

NOTIFICATION_TIMEOUT_S = 20
NEVER = float("-inf")
BASE_TIME = -1e12
ROW_CLOCK_WAIT = re.compile(r"migration \S+ (waits for|needs) row clocks that this site has collected")


class RowModel:
    """Lower and upper bounds of the latest INSERT, DELETE and write per column among the visible edits of one row."""

    def __init__(self) -> None:
        self.bounds = collections.defaultdict(lambda: (NEVER, NEVER, None))
        self.replaced = set()
        self.value_times = {}  # (column, encoded value) of a typed row: the upper bound of its latest write.

    def add_write(self, target: str, edit: dict) -> None:
        low, high, value = self.bounds[target]
        self.bounds[target] = (
            max(low, edit["low"]),
            max(high, edit["high"]),
            edit["value"] if edit["low"] > low else value,
        )


class Checker:
    def __init__(self, root: Path, allows_hidden_correction: bool = False) -> None:
        self.allows_hidden_correction = allows_hidden_correction
        self.root, self.plan = root, json.loads((root / "plan.json").read_text())
        self.versions = self.plan["versions"]
        self.events = self.load_records(root / "events.jsonl")
        self.histories = {path.stem: self.load_records(path) for path in sorted((root / "history").iterdir())}
        self.events += [
            record for records in self.histories.values() for record in records if record["kind"] == "round"
        ]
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

    def find_hidden_correction(self, transaction: dict) -> float | None:
        """If a suspension hid the correction of a fast clock, edits move back until the site's next Syncline command
        or suspension (open4). Return the first suspension's time, or None if `transaction` is outside that span."""
        time, site = transaction["edit_time"], transaction["site"]
        clock_events = [event for event in self.find_events("clock", site) if event["time"] < time]
        if len(clock_events) < 2:
            return None
        error, correction = clock_events[-2:]
        rounds = self.find_events("round", site)
        if error["skew_s"] <= 0 or any(
            correction["time"] < event["time"] and event["start"] < time
            for event in rounds + self.find_events("command_exit", site)
        ):
            return None
        site_transactions = [other for other in self.transactions.values() if other["site"] == site]
        refusal_times = [
            event["start"] for event in rounds if event["code"] == 3 and error["time"] < event["time"] < time
        ]
        if not refusal_times:
            return None
        last_fast_time = max(
            refusal_times
            + [other["edit_time"] for other in site_transactions if other["skew_s"] > 2 and other["edit_time"] < time]
        )
        first_correct_time = min(
            other["edit_time"] for other in site_transactions if other["edit_time"] > correction["time"]
        )
        if any(first_correct_time < event["time"] < time for event in self.find_events("advance")):
            return None
        advance_times = [
            event["time"]
            for event in self.find_events("advance")
            if last_fast_time < event["time"] < first_correct_time
        ]
        if not advance_times or self.plan["days"] * 86400 / self.plan["day_steps"] < error["skew_s"]:
            return None
        return advance_times[-1] - 1

    def load_transactions(self) -> None:
        for site, records in self.histories.items():
            for record in records:
                key = (record.get("author"), record.get("sequence"))
                if record["kind"] == "read":
                    last_read = record
                elif record["kind"] == "prepare":
                    for rule, text in record["anomalies"]:
                        self.add_violation(rule, text, record["time"], text)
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
            elif start_time := self.find_doubt_start(transaction) or (
                self.allows_hidden_correction and self.find_hidden_correction(transaction)
            ):
                low = start_time
            for author, (_, maximum) in transaction["seen"].items():
                high = max(high, self.transactions.get((author, maximum), {}).get("high", NEVER) + 1e-5)
            transaction["high"] = high
            for index, edit in enumerate(transaction["edits"]):
                edit.update(low=low + index * 1e-6, high=high + index * 1e-6, transaction=transaction)
                self.edits[edit["value"]] = edit
                if edit["kind"] == "update":
                    edit["seen_insert"] = next(
                        (
                            other
                            for other in reversed(self.row_edits[edit["row"]])
                            if other["kind"] == "insert" and has_seen(transaction, other["transaction"])
                        ),
                        None,
                    )
                self.row_edits[edit["row"]].append(edit)
                self.counts["typed_edits"] += "cells" in edit
                self.counts["edits"] += self.plan["group_rows"] if edit["row"].startswith("bulk") else 1
                if edit["is_assigned"]:
                    other = assigned_rows.setdefault(edit["row"], edit["value"])
                    if other != edit["value"] or not 2**32 <= int(edit["row"].split("/")[1]) < 2**53:
                        is_copy = other != edit["value"] and other[:2] == edit["value"][:2]
                        self.add_violation(
                            "ASSIGNED_KEY:open2" if is_copy else "ASSIGNED_KEY",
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
            if edit.get("seen_insert"):
                model.add_write("seen_insert", edit["seen_insert"] | dict(value=edit["value"]))
            for cell in edit.get("cells", {}).items():
                model.value_times[cell] = max(edit["high"], model.value_times.get(cell, NEVER))
            model.replaced |= get_replaced_values(edit)

    def check_cell(self, model: RowModel, row_id: str, identity: str, value: str | None, read: dict) -> str | None:
        delete_low, delete_high, delete_value = model.bounds["delete"]
        if is_typed_row(row_id):
            latest_low, _, latest_value = model.bounds[identity]
            if model.value_times.get((identity, value), NEVER) < max(latest_low, delete_low):
                return f"expected {self.edits[latest_value]['cells'][identity]!r} of {latest_value}"
            return None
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
        if not row_id.startswith("assigned") and not is_typed_row(row_id):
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
        final_version = next((read["version"] for read in reversed(self.histories[site]) if read["kind"] == "read"), 0)
        for read in self.histories[site]:
            if read["kind"] == "start":
                touched, rows, author = set(rows) | set(models), {}, read["author"]
            elif read["kind"] == "commit":
                confirmed[author] = read["sequence"]
            if read["kind"] != "read":
                continue
            time, ledger = read["time"], read["ledger"]
            self.counts["reads"] += 1
            self.counts["local_trigger_reads"] += read["has_local_triggers"]
            self.counts["duplicate_reads"] += read["has_duplicates"]
            self.counts.update(f"held_{reason}_reads" for reason in read.get("held_reasons", []))
            for rule, text in read["anomalies"]:
                if rule == "MIGRATION_FAILURE" and ROW_CLOCK_WAIT.match(text) and read["version"] < final_version:
                    self.counts["row_clock_wait_reads"] += 1
                else:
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
                            "TRANSACTION_ORDER",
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
                        bounds = models[row_id].bounds
                        if rows.get(row_id) is None and bounds["seen_insert"][0] > bounds["delete"][1]:
                            update = self.edits[bounds["seen_insert"][2]]
                            self.add_violation(
                                "PARTIAL_TRANSACTION",
                                (site, row_id),
                                time,
                                f"{site} shows a transaction without its UPDATE {update['value']} of {row_id}, "
                                f"which awaits INSERT {update['seen_insert']['value']}",
                            )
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
        classifier, final_sites = HoldClassifier(self.events, reads["hq"], self.transactions), self.get_final_sites()
        for event in self.find_events("round"):
            site, depot, result = event["site"], event["depot"], event["result"]
            self.counts[f"round_exit_{event['code']}"] += 1
            self.counts["snapshot_loads"] += bool(result.get("is_snapshot_loaded"))
            self.counts["page_writer_rounds"] += result.get("merge_writer") == "page"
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
            start_index = bisect.bisect(reads[site], event["start"], key=lambda read: read["time"])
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
            if (
                after["pending"]
                and event["code"] == 0
                and not any(
                    record["kind"] in ("prepare", "commit", "start") and event["start"] < record["time"] < after["time"]
                    for record in self.histories[site]
                )
            ):
                self.add_violation(
                    "UNSENT_AFTER_ROUND",
                    (site, event["time"]),
                    event["time"],
                    f"{site}: pending_edit_count={after['pending']} after a complete round at {depot}",
                )
            is_pinned = any(read["pin"] for read in reads[site][max(0, start_index - 1) : after_index + 1])
            is_behind = after["version"] < before["version"] or (missing and after["held"])
            if is_behind and not is_pinned and event["code"] == 0:
                final_read = reads[site][-1] if site in final_sites else None
                if rule := classifier.classify_hold(event, before, after, final_read).value:
                    self.add_violation(
                        rule,
                        (site, event["time"]),
                        event["time"],
                        f"{site}: exit 0 at {depot} with version {after['version']} of {before['version']}, "
                        f"held={after['held']}, held_reasons={after['held_reasons']}, "
                        f"migration_wait={after['migration_wait']}, (shown, depot's): {missing}",
                    )
                else:
                    self.counts["correction_wait_rounds"] += 1
            if missing and not after["held"] and event["code"] == 0:
                self.add_violation(
                    "INCOMPLETE_ROUND",
                    (site, event["time"]),
                    event["time"],
                    f"{site}: exit 0 at {depot} after {event['time'] - event['start']:.1f} s, nothing held, (shown, depot's): {missing}",
                )

    def check_conflicts(self, site: str, final: dict, rows: dict) -> None:
        listed, listed_counts, certain_counts = (
            collections.defaultdict(set),
            collections.Counter(),
            collections.Counter(),
        )
        for _, _, _, value, kind, _, cell_count in final["conflicts"]:
            listed[get_base_value(value)].add(kind)
            listed_counts[get_base_value(value)] += cell_count
        for _, _, column, value, kind, _, cell_count in self.get_final_sites()[site]["conflicts"]:
            certain_counts[get_base_value(value)] += cell_count * (kind != "undetermined")
            self.check_conflict_column(site, final["version"], column, value)
        listed_rows = {
            (table.split("_")[0], re.sub(r"\D", "", str(key)))
            for table, key, column, *_ in final["conflicts"]
            if column is None
        }
        final_identities = self.get_identities(final["version"])
        min_offset_s = max([event["offset_s"] for event in self.find_events("advance")], default=0) - 29 * 86400
        self.check_typed_conflicts(site, final, rows, min_offset_s)
        listed_rows |= {tuple(row_id.split("/")) for row_id, column, *_ in final["typed_conflicts"] if column is None}
        for row_id, edits in self.row_edits.items():
            delete = find_lost_delete(
                [edit for edit in edits if site in edit["transaction"].get("arrival_versions", {})]
            )
            if delete and delete["transaction"]["site"] == site and delete["transaction"]["offset_s"] >= min_offset_s:
                self.counts["expected_lost_deletes"] += 1
                if tuple(row_id.split("/")) not in listed_rows:
                    self.add_violation(
                        "DELETE_UNLISTED",
                        delete["value"],
                        delete["low"],
                        f"{site} {row_id} DELETE {delete['value']}",
                    )
            if is_typed_row(row_id):
                continue
            replaced = set().union(*map(get_replaced_values, edits))
            for index, edit in enumerate(edits):
                if edit["transaction"]["site"] != site or edit["transaction"].get("offset_s", 0) < min_offset_s:
                    continue
                transaction = edit["transaction"]
                is_known_loss = all(
                    other["transaction"]["author"] == transaction["author"]
                    or transaction["sequence"] <= other["transaction"]["seen"].get(transaction["author"], [0, 0])[1]
                    for other in edits[index + 1 :]
                )
                min_lost_count = max_lost_count = 0
                for identity in edit["columns"]:
                    if re.search(r"\.v\d+b$", identity):
                        continue  # The second identity of a column with two inputs.
                    is_own = any(
                        other["transaction"]["site"] == site
                        and (other["kind"] == "delete" or identity in other["columns"])
                        and other["transaction"]["edit_time"] < transaction.get("first_arrival_time", float("inf"))
                        for other in edits[index + 1 :]
                    )
                    is_current = get_base_value((rows.get(row_id) or {}).get(identity)) == edit["value"]
                    max_lost_count += not is_current and (
                        (identity, edit["value"]) not in replaced
                        or any(
                            (
                                other["kind"] == "delete"
                                or (identity in other["columns"] and other["high"] > edit["low"])
                            )
                            and not has_seen(other["transaction"], transaction)
                            and not has_seen(transaction, other["transaction"])
                            for other in edits
                        )
                    )
                    if (
                        identity in final_identities
                        and not is_own
                        and not is_current
                        and (identity, edit["value"]) not in replaced
                    ):
                        self.counts["expected_conflicts"] += 1
                        min_lost_count += 1
                        if listed_counts[edit["value"]] < min_lost_count:
                            self.add_violation(
                                "CONFLICT_UNLISTED",
                                edit["value"],
                                edit["low"],
                                f"{site} {row_id} {identity} = {edit['value']}",
                            )
                dropped_count = len(set(edit["columns"]) - final_identities)
                if certain_counts[edit["value"]] > max_lost_count + dropped_count:
                    self.add_violation(
                        "CONFLICT_EXCESS",
                        edit["value"],
                        edit["low"],
                        f"{site} {row_id} {edit['value']} is listed as {listed[edit['value']]} in "
                        f"{certain_counts[edit['value']]} columns, but max_lost_count={max_lost_count}",
                    )
                if (
                    is_known_loss
                    and all(other["kind"] != "delete" for other in edits)
                    and "overwritten" in listed.get(edit["value"], ())
                    and not self.find_events("clock")
                ):
                    self.add_violation(
                        "CONFLICT_SPURIOUS",
                        edit["value"],
                        edit["low"],
                        f"{site} {row_id} {edit['value']}",
                    )

    def check_conflict_column(self, site: str, version: int, column: str | None, value: object) -> None:
        """Check that `column` is not the name of a live column that the write of `value` did not assign."""
        if edit := self.edits.get(get_base_value(value)):
            identity = self.versions[version]["tables"][edit["row"].split("/")[0]]["columns"].get(column)
            if identity and identity.split("|")[0] not in edit["columns"]:
                self.add_violation(
                    "CONFLICT_COLUMN",
                    value,
                    edit["low"],
                    f"{site} lists {value} of {edit['columns']} under {identity}",
                )

    def check_typed_conflicts(self, site: str, final: dict, rows: dict, min_offset_s: int) -> None:
        listed = {(row_id, column, value) for row_id, column, value, _ in final["typed_conflicts"]}
        # A write of an earlier schema version can be listed before or after the transform.
        inverted = {(row_id, column, invert_cell(row_id, column, value)) for row_id, column, value in listed}
        has_transforms = self.plan.get("typed_transforms")
        written = set()
        for row_id, edits in self.row_edits.items():
            if not is_typed_row(row_id):
                continue
            replaced = {
                cell
                for edit in edits
                for cell in (edit["previous"] or {}).items()
                if edit["kind"] == "delete" or cell[0] in edit["cells"]
            }
            for index, edit in enumerate(edits):
                transaction = edit["transaction"]
                if transaction["site"][:2] == site[:2]:
                    written |= {(row_id, *cell) for cell in edit["cells"].items()}
                if transaction["site"] != site:
                    continue
                for column, value in edit["cells"].items():
                    is_own = any(
                        other["transaction"]["site"] == site
                        and (other["kind"] == "delete" or column in other["cells"])
                        and other["transaction"]["edit_time"] < transaction.get("first_arrival_time", float("inf"))
                        for other in edits[index + 1 :]
                    )
                    if (
                        column in TYPED_TABLES[row_id.split("/")[0]][0]
                        or is_own
                        or (column, value) in replaced
                        or rows.get(row_id, {}).get(column) == value
                        or transaction["offset_s"] < min_offset_s
                    ):
                        continue
                    self.counts["expected_conflicts"] += 1
                    if (row_id, column, value) not in listed and not (
                        has_transforms and (row_id, column, value) in inverted
                    ):
                        self.add_violation(
                            "CONFLICT_UNLISTED",
                            edit["value"],
                            edit["low"],
                            f"{site} {row_id} {column} of {edit['value']} = {value!r}",
                        )
        for row_id, column, value in listed - written:
            if has_transforms and (row_id, column, invert_cell(row_id, column, value)) in written:
                continue
            if column is not None and not column.startswith("unused"):
                self.add_violation(
                    "CONFLICT_VALUE",
                    (site, row_id, column),
                    final["time"],
                    f"{site} lists a value that it never wrote: {row_id} {column} = {value!r}",
                )

    def check_notifications(self, site: str) -> None:
        """Check that onChange names each typed row that the application's own process merged."""
        records = self.histories[site]
        notification_times = collections.defaultdict(list)
        for record in records:
            for entry in record.get("notifications", []):
                if (table := entry["table"]) in TYPED_TABLES:
                    row_ids = [build_row_id(table, list(map(decode_value, key))) for key in entry.get("keys", [])]
                    for target in row_ids if "keys" in entry else [table]:
                        notification_times[target].append(record["time"])
        exit_times = [
            previous["time"] for previous, record in zip(records, records[1:]) if record["kind"] == "start"
        ] + [records[-1]["time"]]
        commands, last_read, own_rows = self.find_events("command_exit", site), None, set()
        for record in records:
            if record["kind"] == "start":
                last_read = None
            elif record["kind"] == "prepare":
                own_rows = {edit["row"] for edit in record["edits"]}
            elif record["kind"] == "read":
                deadline = record["time"] + NOTIFICATION_TIMEOUT_S
                if (
                    last_read
                    and not any(record["time"] <= time < deadline for time in exit_times)
                    and not any(
                        event["start"] < record["time"] and last_read["start"] < event["time"] for event in commands
                    )
                ):
                    for row_id in filter(is_typed_row, record["changes"].keys() - own_rows):
                        self.counts["expected_notifications"] += 1
                        times = notification_times[row_id] + notification_times[row_id.split("/")[0]]
                        if not any(last_read["start"] < time < deadline for time in times):
                            self.add_violation(
                                "NOTIFICATION",
                                (site, record["time"]),
                                record["time"],
                                f"{site}: no onChange for {row_id}",
                            )
                last_read, own_rows = record, set()

    def check_revocation(self, site: str, revocation_time: float) -> None:
        """Check that no transaction made after `revocation_time` passes between `site` and the fleet."""
        rule = "REVOKED_ACCESS"
        for event in self.find_events("round", site):
            self.counts["revoked_rounds"] += event["start"] > revocation_time
            if event["start"] > revocation_time and event["code"] in (0, 5):
                self.add_violation(
                    rule, event["time"], event["time"], f"{site}: exit {event['code']} at {event['depot']}"
                )
        for key, transaction in self.transactions.items():
            if transaction["edit_time"] > revocation_time:
                for reader in transaction.get("arrival_versions", {}):
                    if (reader == site) != (transaction["site"] == site):
                        self.add_violation(rule, reader, transaction["edit_time"], f"{reader} shows {key}")

    def is_delivery_required(self, transaction: dict) -> bool:
        """A revoked device's transaction must spread only if a depot has accepted it."""
        site = transaction["site"]
        if not transaction["is_confirmed"] or site != self.plan["revoke_device"]:
            return transaction["is_confirmed"]
        if any(event["site"][0] != "l" for event in self.find_events("disk_loss")):
            return False
        reset_time = min(
            [event["time"] for event in self.find_events("incarnation", site) if event["time"] > transaction["time"]],
            default=float("inf"),
        )
        return "first_arrival_time" in transaction or any(
            event["code"] == 0 and transaction["commit_time"] < event["start"] < reset_time
            for event in self.find_events("round", site)
        )

    def check_dropped_values(self, site: str, final: dict) -> None:
        listed = {get_base_value(value) for value in final["dropped_values"]}
        for edit in self.edits.values():
            # A value that headquarters had before the drop is no lost work.
            version = min(edit["transaction"].get("arrival_versions", {}).get(name, 0) for name in (site, "hq"))
            table_id = edit["row"].split("/")[0]
            if version <= edit["transaction"]["version"] or table_id == "bulk" or table_id in TYPED_TABLES:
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

    def check_own_dropped_values(self, site: str, final: dict) -> None:
        """Check that `site` lists each own value that reached headquarters after its column's drop."""
        listed = set(map(get_base_value, final["dropped_values"] + [entry[3] for entry in final["conflicts"]]))
        min_offset_s = max([event["offset_s"] for event in self.find_events("advance")], default=0) - 29 * 86400
        for row_id, edits in self.row_edits.items():
            if is_typed_row(row_id):
                continue
            replaced = set().union(*map(get_replaced_values, edits))
            for index, edit in enumerate(edits):
                transaction = edit["transaction"]
                version = transaction.get("arrival_versions", {}).get("hq", 0)
                if (
                    transaction["site"] != site
                    or version <= transaction["version"]
                    or transaction["offset_s"] < min_offset_s
                ):
                    continue
                for identity in set(edit["columns"]) - self.get_identities(version):
                    if (identity, edit["value"]) in replaced or any(
                        other["transaction"]["site"] == site
                        and (other["kind"] == "delete" or identity in other["columns"])
                        for other in edits[index + 1 :]
                    ):
                        continue
                    self.counts["expected_own_dropped_values"] += 1
                    if edit["value"] not in listed:
                        self.add_violation(
                            "OWN_DROPPED_UNLISTED",
                            edit["value"],
                            edit["low"],
                            f"{site} {row_id} {identity} = {edit['value']}",
                        )

    def check_corrections(self) -> None:
        """Compare each site's final rows with plain SQLite's result for the transactions that the site shows."""
        for transaction in self.transactions.values():
            arrival_version = transaction.get("arrival_versions", {}).get("hq", 0)
            self.counts["late_charge_edits"] += arrival_version > transaction["version"]
        for site, final in self.get_final_sites().items():
            transactions = [value for value in self.transactions.values() if site in value.get("arrival_versions", {})]
            expected = collections.Counter(map(tuple, compute_corrected_rows(transactions, final["version"])))
            actual = collections.Counter(map(tuple, final["corrected_rows"]))
            self.counts["corrected_row_checks"] += len(expected)
            if actual != expected:
                missing, extra = (
                    sorted(rows, key=repr, reverse=True) for rows in (expected - actual, actual - expected)
                )
                self.add_violation(
                    "CORRECTION_RESULT",
                    site,
                    final["time"],
                    f"{site} lacks {len(missing)} rows: {missing[:2]}; has {len(extra)} other rows: {extra[:2]}",
                )

    def collect_violations(self) -> None:
        self.load_transactions()
        final_sites = self.get_final_sites()
        results = {site: self.check_reads(site) for site in self.histories}
        self.check_rounds()
        if self.plan["corrections"]:
            self.check_corrections()
        for site in self.histories.keys() & self.plan["embedded"].split(","):
            if site[0] == "l":  # A depot's server merges in another process.
                self.check_notifications(site)
        for event in self.find_events("device_revoked"):
            self.check_revocation(event["site"], event["time"])
        cloned_sites = {site[:2] for site in self.histories if site[2:3] == "c"}
        restored_depots = {
            event["site"]
            for event in self.find_events("reset")
            if event["site"][0] != "l" and not event.get("is_power_loss")
        }
        for site, final in final_sites.items():
            rows, visible = results[site]
            missing = sorted(
                key
                for key, transaction in self.transactions.items()
                if key[1] > visible.get(key[0], 0) and self.is_delivery_required(transaction)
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
            copies = [event for name, event in final_sites.items() if name[:2] == site[:2]]
            conflicts = {key: sum((event[key] for event in copies), []) for key in ("conflicts", "typed_conflicts")}
            self.check_conflicts(site, final | conflicts, rows)
            if site[:2] not in cloned_sites | restored_depots and final["dropped_values"] is not None:
                self.check_own_dropped_values(site, final)
                if site[0] != "l":
                    self.check_dropped_values(site, final)
        for event in self.find_events("violation"):
            self.add_violation(event["rule"], event["time"], event["time"], event["text"])

    def mark_hidden_corrections(self) -> None:
        """Add the suffix `:open4` to the violations that disappear with `allows_hidden_correction`."""
        if not self.violations or not any(map(self.find_hidden_correction, self.transactions.values())):
            return
        relaxed_checker = Checker(self.root, allows_hidden_correction=True)
        relaxed_checker.collect_violations()
        violations = relaxed_checker.violations
        for rule, entries in self.violations.items():
            for key in entries.keys() - violations.get(rule, {}).keys():
                violations[f"{rule}:open4"][key] = entries[key]
        self.violations = violations

    def check_run(self) -> int:
        self.collect_violations()
        self.mark_hidden_corrections()
        self.counts["faults"] = len(self.find_events("fault"))
        self.counts["changed_row_downloads"] = len(self.find_events("changed_rows"))
        self.counts["restamped_edits"] = int(sum(event["restamped_edit_count"] for event in self.find_events("final")))
        self.counts["truncated_streams"] = sum(event["stream_count"] for event in self.find_events("truncation"))
        log_text = "".join(path.read_text(errors="replace") for path in self.root.glob("*.log"))
        self.counts["snapshot_loads"] += log_text.count(", with a snapshot")  # Rounds without --json.
        self.counts["depot_snapshot_downloads"] = log_text.count("loading a snapshot from")
        for event in self.find_events("command_exit"):
            if event["command"] in ("join", "restore", "recover") and event["code"] == 0:
                self.counts[f"{event['command']}_commands"] += 1
        self.counts["migrations"] = len(self.find_events("migration"))
        for rule, entries in sorted(self.violations.items()):
            for first, last, text in sorted(entries.values())[:8]:
                print(f"{rule} at {first - self.plan['start']:.1f}..{last - self.plan['start']:.1f} s: {text[:700]}")
        summary = {rule: len(entries) for rule, entries in self.violations.items()}
        print(f"RESULT seed={self.plan['seed']} violations={summary} counts={dict(sorted(self.counts.items()))}")
        return int(bool(summary))

    def print_row(self, row_id: str) -> None:
        self.load_transactions()
        for edit in self.row_edits[row_id]:
            transaction = edit["transaction"]
            print(
                f"{transaction['edit_time'] - self.plan['start']:.3f} v{transaction['version']} skew_s={transaction['skew_s']}",
                edit["value"],
                edit["kind"],
                edit.get("cells", edit["columns"]),
                "over",
                edit["previous"],
            )


def has_seen(transaction: dict, other: dict) -> bool:
    return other is transaction or other["sequence"] <= transaction["seen"].get(other["author"], [0, 0])[1]


def find_lost_delete(edits: list[dict]) -> dict | None:
    """Return the row's last DELETE if every later INSERT replaced the row without having seen that DELETE."""
    inserts = []
    for edit in reversed(edits):
        if edit["kind"] == "insert":
            inserts.append(edit)
        elif edit["kind"] == "delete":
            is_lost = inserts and all(
                insert["previous"]
                and insert["low"] > edit["high"]
                and not has_seen(insert["transaction"], edit["transaction"])
                for insert in inserts
            )
            return edit if is_lost else None
    return None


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
