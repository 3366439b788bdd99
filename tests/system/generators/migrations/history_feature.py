"""The hooks through which a feature adds statements, faults and checks to a history of differential.py."""

import contextlib
import random
from typing import TYPE_CHECKING, TypeVar

if TYPE_CHECKING:
    from differential import History

Operation = TypeVar("Operation")


class HistoryFeature:
    """Each feature has its own random sequence. A step, counted from 1, is one successful `migrate`."""

    def __init__(self, history: "History", seed: int) -> None:
        self.history, self.fleet, self.oracle = history, history.fleet, history.oracle
        self.random = random.Random(f"{type(self).__name__} {seed}")
        self.step_count = history.options.migration_count

    def schedule_operations(self, operations: list[Operation]) -> dict[int, list[Operation]]:
        """Distribute all `operations` over the steps, in random order."""
        shuffled = self.random.sample(operations, len(operations))
        steps = self.random.sample(range(1, self.step_count + 1), self.step_count)
        return {step: shuffled[offset :: self.step_count] for offset, step in enumerate(steps)}

    def prepare_schema(self) -> None:
        """Add tables to the oracle before headquarters adopts them."""

    def prepare_sites(self) -> None:
        """Add sites, local objects and edits on schema version 1."""

    def generate_files(self, step: int) -> list[str]:
        """Return migration files that precede the generated one in the same `migrate`."""
        return []

    def generate_statements(self, step: int) -> str:
        """Return statements that precede the generated ones."""
        return ""

    def surround_publication(self, step: int) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext()

    def record_version(self, schema_version: int) -> None:
        """Called when the oracle has reached `schema_version`."""

    def finish_step(self, step: int) -> None:
        """Called when the oracle, headquarters and the online laptop have migrated."""

    def reconnect_site(self, site: str) -> None:
        """Called before the round in which `site` delivers its last edits."""

    def finish_history(self) -> None:
        """Called when every laptop has delivered its late edits, before the final rounds."""

    def compare_site(self, site: str) -> list[str]:
        """Return the violations at `site` after the final rounds."""
        return []

    def compare_tables(self, site: str, *table_names: str) -> list[str]:
        differences = []
        for name in table_names:
            query = f"SELECT * FROM {name}"
            if rows := set(self.fleet.query_rows(site, query)) ^ set(self.oracle.execute(query)):
                differences.append(f"{name}: {len(rows)} rows are only here or only in the oracle: {rows!r:.120}")
        return differences
