"""Distinguishes the documented waits for a correction (docs/late-edits.md) from other holds after a round."""

import enum

# The maximum delay between headquarters' merge of a late edit and its count in uncorrected_edit_count.
COUNT_DELAY_S = 5


class HoldKind(enum.Enum):
    """Each value is the violated rule. A documented wait violates none."""

    CORRECTION_WAIT = None
    HEADQUARTERS_OUTAGE = "HELD_AFTER_ROUND:late24"
    UNEXPLAINED = "HELD_AFTER_ROUND"


def list_headquarters_outages(events: list[dict]) -> list[tuple[float, float]]:
    """Return the start and end times of the periods in which headquarters was stopped, paused or cut off."""
    events = [event for event in events if event.get("site") == "hq"]
    start_times = [event["time"] for event in events if event["kind"] == "server_start"]
    outages = []
    for event in events:
        time = event["time"]
        if event["kind"] == "stop":
            outages.append((time, min((start for start in start_times if start > time), default=float("inf"))))
        elif event["kind"] == "outage":
            outages.append((time, time + event["duration_s"]))
    return outages


def get_sequence(read: dict, author: str) -> int:
    return read["ledger"].get(author, [0, 0])[1]


class HoldClassifier:
    def __init__(self, events: list[dict], headquarters_reads: list[dict], transactions: dict) -> None:
        self.outages = list_headquarters_outages(events)
        self.headquarters_reads, self.transactions = headquarters_reads, transactions

    def classify_hold(self, round_event: dict, depot_read: dict, site_read: dict, final_read: dict | None) -> HoldKind:
        """Classify the hold of a site whose `site_read` after `round_event` lacks something of `depot_read`.

        `final_read` is the site's read at the end of the run, or None if the site was revoked.
        """
        if (
            not self.is_wait_reported(depot_read, site_read)
            or self.has_depot_confirmation(depot_read, site_read)
            or (final_read and (final_read["migration_wait"] or final_read["held"]))
        ):
            return HoldKind.UNEXPLAINED
        if any(start < round_event["time"] and round_event["start"] < end for start, end in self.outages):
            return HoldKind.HEADQUARTERS_OUTAGE
        return HoldKind.CORRECTION_WAIT

    @staticmethod
    def is_wait_reported(depot_read: dict, site_read: dict) -> bool:
        """Return whether the site attributes its older version and all its held edits to a correction."""
        reasons = set(site_read["held_reasons"])
        if len(reasons) > 1:
            reasons.discard("predecessor")  # The reason of an author's transactions that follow a held one.
        if site_read["migration_wait"]:
            return reasons <= {"correction", "schema_version"}
        return site_read["version"] >= depot_read["version"] and reasons == {"correction"}

    def has_depot_confirmation(self, depot_read: dict, site_read: dict) -> bool:
        """Return whether the depot shows a transaction that headquarters made after the awaited corrections."""
        correction_time = self.find_correction_time(depot_read, site_read)
        return any(
            transaction["site"] == "hq"
            and transaction["time"] > correction_time
            and sequence <= get_sequence(depot_read, author)
            for (author, sequence), transaction in self.transactions.items()
        )

    def find_correction_time(self, depot_read: dict, site_read: dict) -> float:
        """Return when headquarters had corrected the old versions' transactions of both reads, or infinity."""
        version = max(depot_read["version"], site_read["version"], site_read["migration_wait"] or 0)
        max_sequences = {}
        for (author, sequence), transaction in self.transactions.items():
            is_shown = sequence <= max(get_sequence(depot_read, author), get_sequence(site_read, author))
            if is_shown and transaction["version"] < version:
                max_sequences[author] = max(sequence, max_sequences.get(author, 0))
        merge_time = float("inf")
        for read in self.headquarters_reads:
            if read["version"] < version or any(
                get_sequence(read, name) < last for name, last in max_sequences.items()
            ):
                merge_time = float("inf")
            elif read["start"] > merge_time + COUNT_DELAY_S and not read["uncorrected"]:
                return read["time"]
            else:
                merge_time = min(merge_time, read["time"])
        return float("inf")
