# A newer INSERT reveals a value that a pinned reader has collected

- **Found by** an independent, model-run check of recorded histories.
- **Symptom.** Two pinned laptops differ in a column that the next version drops, until they migrate.
- **Cause.** One has collected an UPDATE of a deleted row. An INSERT from after the drop does not write that column, and reveals it.
- **Fix.** Open. Any column can be dropped later, so keeping such values would keep them for ever on every site.
- **Rejected attempt.** `CollectionFilter` kept every clock of a deleted row with a later UPDATE. The script then passed, but no site
  ever deleted those values and tombstones, which breaks the limits of [collection](../../docs/collection.md).
- **Tests.** `repro/history/newer_insert_splits_pinned_readers.py`, an expected failure.
