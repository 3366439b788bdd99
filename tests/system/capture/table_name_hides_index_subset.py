#!/usr/bin/env python3
"""SCHEMA-5, MERGE-7: a CREATE UNIQUE INDEX IF NOT EXISTS that a different generated index would skip is refused.

Trigger: the new index omits a column that has the name of its table. In the control that column has another name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def create_subset_index(fleet: Fleet, is_control: bool) -> None:
    column_name = "label" if is_control else "tag"
    fleet.start_headquarters(
        f"CREATE TABLE tag(id INTEGER PRIMARY KEY, post, {column_name}, UNIQUE(post, {column_name}))"
    )
    fleet.check_migration_refused(
        f"CREATE UNIQUE INDEX IF NOT EXISTS unique_tag_post_{column_name} ON tag(post);", "rename the new index"
    )


run_scenario(create_subset_index)
