# A newer INSERT reveals a value that a pinned reader has collected

- **Found by** an independent, model-run check of recorded histories.
- **Symptom.** Two pinned laptops differ in a column that the next version drops, until they migrate.
- **Cause.** One has collected an UPDATE of a deleted row. An INSERT from after the drop does not write that column, and reveals it.
- **Fix.** Open. Any column can be dropped later, so keeping such values would keep them for ever on every site.
- **Tests.** `repro/history/newer_insert_splits_pinned_readers.py`, an expected failure.
