# A merge that fires a slow local trigger holds the write lock

- **Found by:** a review of the manual's limits.
- **Symptom:** a save waited about 10 s behind 2,000 edits whose local trigger takes 5 ms each.
- **Cause:** a plain client records no commit points, so its transactions form one batch, which applies in one transaction with its triggers.
- **Failed attempt:** `EncodedEdits` ended a batch every 100 edits, and `TransactionSizer` started at 100. The longest save took 0.6 s, but
  a reader saw a part of one UPDATE, against P6.
- **Given up:** capture triggers cannot see a commit, so 2,000 transactions leave the same records as one.
- **Test:** `repro/limits/lock_timeout_in_merge.py`, an expected failure.
