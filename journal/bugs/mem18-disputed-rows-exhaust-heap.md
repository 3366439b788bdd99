# mem18: disputed rows exhaust heap

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** With 75 differing values of 7 MB, `compare` runs out of memory and a serving depot crashes (regression against 0.2.0).
- **Cause:** `RowReconciler` retained both versions of every disputed row.
- **Fix:** Above 16 MiB of disputed values, a comparison lists each row at once and retains only its hashes.
- **Cost:** Such a row can appear as unresolved until the next depot decides it.
- **Test:** `repro/operations/many_large_differences_exhaust_heap.py`.
