# The new rows of two repaired laptops merge

- **Found by** an independent, model-run test of `repair`.
- **Symptom.** Two laptops rebuild a table, insert a row each, and run `repair` before either syncs. Both rows have the key `max + 1`, and merge.
- **Cause.** A repair detects an equal key only in its reference, and the first laptop had not sent its row. A depot could also serve a cached snapshot without a row that had been sent.
- **Fix.** `repair` asks for a fresh snapshot, and on a device it syncs if it has recorded an INSERT with a rowid key. It exits with 1 if that sync fails.
- **Still open.** Repairs that overlap in time, use `--reference`, or reach depots that have not exchanged the first row. Other keys for the rows would break [explicit keys and references](../recovery-open-bugs.md).
- **Cost.** One snapshot build for each repair and one sync round; not measured.
- **Tests.** `drift/concurrent_repairs_merge_new_rows.py`, and `drift/offline_repairs_merge_new_rows.py` as an expected failure.
