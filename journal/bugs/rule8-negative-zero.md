# A STORED product had zeros of different signs

- **Found by:** an independent, model-run test of value ranges.
- **Symptom:** `-2.5 * '-'` was 0.0 at its author and -0.0 elsewhere.
- **Cause:** 3.40 converts '-' to -0.0, and 3.54 to 0.0. They also differ in `abs(-0.0)`. Only a column without affinity keeps the sign.
- **Fix:** arithmetic in such a column gets `+ 0`. A refusal would have hit every untyped product.
- **Cost:** the column has 0.0 where plain SQLite has -0.0. Existing tables change only when they are rebuilt.
- **Tests:** `AdoptionTest`, `repro/sizes/negative_zero_differs.py`.
