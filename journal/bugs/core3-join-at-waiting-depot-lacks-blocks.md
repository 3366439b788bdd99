# A laptop that joins at a depot with pending migrations stays on the old version

- **Found by** an independent, model-run check of a recorded load (`run_load.py 9400 --corrections`).
- **Symptom.** The depot waited for a correction. Every later `sync` of the new laptop exited with 1: a migration waited for blocks of its rows.
- **Cause.** A joining laptop declares the newest version, so it gets no block with values that a later migration overwrites. It stores a digest in their place. Its snapshot had an earlier version, which needs those blocks, but the digest still made its records look complete.
- **Fix.** The digest holds only for the version that it was computed for. A join that ends below the fleet's version clears it, and the next sync compares the records again.
- **Cost.** One more comparison of the control records after such a join.
- **Test.** `snapshots/join_at_waiting_depot_lacks_blocks.py`.
