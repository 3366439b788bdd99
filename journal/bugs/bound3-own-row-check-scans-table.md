# The check of a site's own rows scanned the table for each row (bound3)

- **Found by** an independent, model-run review.
- **Symptom.** A `sync` that pulled one edit ran for minutes, with a partial UNIQUE index beside a plain index on its condition.
- **Cause.** The lookup of a row's duplicates lacked `INDEXED BY`. A masked index permits no lookup at all, and the join that lists all duplicates had both faults.
- **Fix.** The lookup names its index. Where it cannot, one scan stores the violating keys in a temporary table. Partial and masked indexes list their duplicates with `IN` instead of a join.
- **Cost.** Not measured.
- **Tests.** `capture/own_row_check_scans_table_per_row.py`, `BoundedWorkTest.checksUniqueIndexInLinearTime`.
