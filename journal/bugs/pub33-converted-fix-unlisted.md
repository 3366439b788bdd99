# A conversion hid a replaced late write

- **Found by** an independent, model-run test of the migration fixes.
- **Symptom.** A data fix replaced a late value, and nothing was listed if the file also converted the column.
- **Cause.** `IgnoredWrites` probed only the combined expression.
- **Fix.** It also probes each step of the chain, and recognizes a clamp with two bounds.
- **Cost.** More evaluations for a late write whose adjacent values give the same result.
- **Tests.** `LateEditListingTest`, `repro/regressions/replaced_write_unlisted_after_conversion.py`.
