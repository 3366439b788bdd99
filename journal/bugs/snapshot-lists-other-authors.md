# A snapshot gives a laptop the whole list of headquarters

- **Found by** an independent, model-run test of five weeks of an ordinary application.
- **Symptom.** A laptop without any edit catches up from a snapshot, and then lists every author's `missed_migration` and `dropped` entries, also acknowledged ones.
- **Cause.** `DroppedValues.copyFrom` filtered only the notices by author.
- **Fix.** A site takes from a snapshot only the `missed_migration` and `possibly_missed` entries that it would list itself. A first version filtered the `dropped` ones too, which broke `RebuildTest`; a site also lists those from the log, so they stay. A snapshot that replaces a corrupt or missing `data.db` is still installed with its list.
- **Cost.** None.
- **Test.** `snapshots/snapshot_lists_values_of_other_authors.py`.
