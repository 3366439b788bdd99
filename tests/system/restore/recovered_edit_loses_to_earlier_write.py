#!/usr/bin/env python3
"""P9, a limit of MERGE-1: a damaged outbox had the only time of a plain client's edit, if no Syncline code ran.

The file is the same whether that edit preceded or followed another site's write. It loses, and its site keeps it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, AmbiguousHistories, LOST_VALUE_SQL, NOTE_SQL, run_sync
from fleet import Fleet, check_equal, check_open_promise, check_true, run_scenario
from support.recovery import corrupt_table


def read_other_internal_tables(fleet: Fleet) -> dict[str, object]:
    names = fleet.query_rows("a", "SELECT name FROM sqlite_schema WHERE type = 'table' AND name GLOB '_syncline_*'")
    return {name: fleet.query_rows("a", f"SELECT * FROM {name}") for (name,) in names if name != "_syncline_outbox"}


def compare_histories(fleet: Fleet, is_control: bool) -> None:
    runner = AmbiguousHistories(fleet)
    for runner.history_index, authors in enumerate(("ab", "ba")):
        fleet.sync_all()
        evidence = read_other_internal_tables(fleet)
        for author in authors:
            runner.clocks.advance_time(DAY_S)
            runner.commit_edit(author)
        check_equal(read_other_internal_tables(fleet), evidence, "evidence outside the outbox")
        corrupt_table(fleet, "a", "_syncline_outbox")
        warning = run_sync(fleet, "a")["stderr"]
        check_true("earliest possible times" in warning, f"warning of a: {warning}")
        fleet.sync_all()
        later_note = [(f"{authors[-1]}{runner.history_index}",)]
        check_open_promise(fleet.query_rows("b", NOTE_SQL) == later_note, "the later edit has lost")
        fleet.check_all_devices(NOTE_SQL, [(f"b{runner.history_index}",)])
        lost_values = fleet.query_rows("a", LOST_VALUE_SQL)
        check_true((f"a{runner.history_index}",) in lost_values, f"a lists only {lost_values}")


run_scenario(compare_histories)
