#!/usr/bin/env python3
"""B2, P2: a STORED generated product has the same bits on its author, a SQLite 3.40 client, and on the receivers."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def compare_generated_products(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE line(id INTEGER PRIMARY KEY, quantity, price, total AS (quantity * price) STORED)"
    )
    fleet.add_devices("a", "b")
    values = "(0), (-2.5), (3)" + (
        ""
        if is_control
        else ", ('-0'), ('-0.0'), ('-'), (''), ('x'), ('-x'), ('0.0'), ('-1e-400'), ('.'), ('-.'), ('1e'), ('-2'), (x''), ('0e'), (' ')"
    )
    fleet.execute_sql(
        "a",
        f"WITH input(value) AS (VALUES {values}) INSERT INTO line(quantity, price) SELECT * FROM input, input AS other",
    )
    fleet.sync_all()
    rows = [fleet.query_rows(site, "SELECT quantity, price, total FROM line ORDER BY id") for site in ("a", "b")]
    check_equal(
        [pair for pair in zip(*rows) if repr(pair[0]) != repr(pair[1])][:3], [], "the first differing rows of (a, b)"
    )


run_scenario(compare_generated_products)
