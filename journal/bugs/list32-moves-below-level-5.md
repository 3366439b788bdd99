# Concurrent moves are not listed below feature level 5 (list32, open)

- **Found by** a model-run audit of the journal, as the remainder of [part14](part14-concurrent-moves-unlisted.md).
- **Symptom.** Two moves leave a row in two partitions, and no site lists it.
- **Cause.** Release 0.4.0 cannot decode the target partition of a DELETE, so no site writes it while one may still run.
- **Fix.** None was tried. A site that holds both partitions could pair the DELETE and the INSERT of one group by their clocks; one that holds only the source cannot.
- **Test.** `upgrade/concurrent_moves_unlisted_below_level_5.py`.
