# A transform lost the JSON subtype of a generated column

**Found by.** An independent, model-run test of migrations.

**Symptom.** `SET summary = json_object('tags', tags)` gave a late row a JSON string where other rows had an array,
unlisted.

**Cause.** SQLite passes on the subtype of a VIRTUAL column. A derivation evaluates that column separately, as plain
text.

**Fix.** An expression that passes such a column to a function that reads the subtype is not a transform. It runs at
headquarters, and late edits that miss it are listed.

**Cost.** Those late edits are listed instead of converted.

**Tests.** `repro/sizes/generated_json_loses_subtype.py`.
