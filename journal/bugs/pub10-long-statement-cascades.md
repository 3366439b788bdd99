# A long UPDATE lost its cascades and trigger rows

- **Found by** an independent, model-run test of migrations.
- **Symptom.** After an UPDATE of over 100,000 tokens, the children of renumbered rows were orphans and a trigger's rows were
  missing. `SET rowid` lost its cascade at any length (pub20).
- **Cause.** The planner read assigned columns from an outline without commas, found only the first, and so never compared the
  other tables. It did not resolve the rowid's names.
- **Fix.** An outline counts as assigning every column of the tables it updates, and as reading every column of those it names.
  It also keeps the table name after `OR ABORT`, and no longer joins a name to a later dot. Names of the rowid resolve to the key.
- **Cost.** More late edits are listed after such a statement.
- **Tests.** `IndirectWriteTest`, `repro/sizes/long_statement_skips_*.py`, `repro/schema/rowid_update_skips_cascade.py`.
