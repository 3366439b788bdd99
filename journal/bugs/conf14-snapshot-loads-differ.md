# `lost_value` differed between the two snapshot loads

- **Found by:** `SnapshotLoadFuzzTest`, which then stopped comparing the values of conflicts that the loading site had won.
- **Symptom:** At 8a5f848b, the full comparison fails for 3 of 300 seeds (31, 161, 179). Each time, only the staged load lists a write that the site had replaced itself.
  No seed differs in the value alone.
- **Cause:** The load examined conflicts again while it merged the site's rows back into the snapshot's tables.
- **Fix:** b110d113, before release 0.2.0. With that change alone, the three seeds pass. The test compares every value again.
- **Test:** `SnapshotLoadFuzzTest`; the lists are equal for seeds 0 to 599. Seed 305 was a mistake of the test: it expected the SQL fallback for a save that preceded the load.
