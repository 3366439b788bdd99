# A late value that a transform turned into NULL was unlisted

- **Found by** an independent, model-run test of migrations with offline and pinned laptops.
- **Symptom.** A date in another format was in no table, quarantine or archive.
- **Cause.** `IgnoredWrites` took the expression for a recoding, because it converts other values.
- **Fix.** A write is listed if it and its adjacent values all give NULL.
- **Cost.** None.
- **Tests.** `LateEditListingTest`, `repro/schema/late_value_converted_to_null_unlisted.py`.
