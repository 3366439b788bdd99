# Equal sets of reinserted rows give `duplicate_rows`

- **Found by** an independent, model-run test of the conflict list.
- **Symptom.** Two sites delete the same rows and insert the same subset. They list `duplicate_rows`, although the table has one set.
- **Cause.** Since [conf47](conf47-reinserted-key-hides-duplicate-rows.md) a reinserted key counts as a new row. A DELETE has only a flag for that, not the keys.
- **Fix.** None. The attempt set no flag for reinserted keys, and made `ConcurrentDeletes` count only the INSERTs that the other site had not superseded. That removed the false entry. It also hid a real one if the other site had saved its set three times, because a row clock names only the last two INSERTs. An unlisted duplicate is worse, so it was reverted.
- **Cost.** None.
- **Tests.** `repro/history/equal_sets_list_duplicate_rows.py`, as an expected failure.
