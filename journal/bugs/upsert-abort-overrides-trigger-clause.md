# An upsert's substituted OR ABORT overrode its trigger's clause

**Found by** an independent, model-run test of the client fixes. It was a regression, and never released.

**Symptom.** While a table had merged duplicates, upserts of unrelated rows failed.

**Cause.** The driver replaced OR REPLACE by OR ABORT, which SQLite also applies to the statements of triggers.

**Fix.** The driver removes the clause. It still writes OR ABORT if a table or trigger has the other action, because without the statement's clause that action would silently apply.

**Cost.** One query of the schema for each such statement text.

**Tests.** `upsert_abort_overrides_trigger_clause.py`.
