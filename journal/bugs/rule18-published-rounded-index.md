# An index on round() from 0.2.0 stayed corrupt

- **Found by:** an independent, model-run test of the schema rules.
- **Symptom:** after the upgrade, a SQLite 3.40 client missed a merged row in the index, and `integrity_check` failed.
- **Cause:** the new rules refused only new indexes. No entry of such an expression is valid for both SQLite versions.
- **Fix:** each installation of capture rebuilds such an index with the expression masked in its text. The baseline, the warnings and the UNIQUE triggers read the declared text. An earlier prototype replaced the whole index, and so lost the warning and the other terms.
- **Cost:** one index build under the write lock. Lookups and UNIQUE checks on a masked expression scan; not measured.
- **Tests:** `MaskedIndexTest`, `repro/schema/upgrade_keeps_rounded_index.py`.
