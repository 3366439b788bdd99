# A transaction that updated rows of two branches showed in part

- **Found by** an independent, model-run test of restored laptops.
- **Symptom.** A pinned site showed half of a transfer between two rows, while it held the INSERT of one.
- **Cause.** A batch awaited only the latest required write of each site. That does not imply a write on another branch of a restored site.
- **Fix.** `RowEventIndex` groups batches into segments linked by predecessor hashes. A batch awaits the latest write of each segment.
- **Cost.** None measured. An INSERT of a restored site that is still in transit remains sync13.
- **Tests.** `AwaitedWriteTest`, `repro/faults/forked_inserts_split_transaction.py`.
