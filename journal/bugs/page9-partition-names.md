# Partition names were ambiguous and hid columns (page9, page10)

**Found by.** An independent, model-run test of the admin page in a browser.

**Symptom.** A partition named `all` read like a full copy, and 12 names pushed five columns out of view.

**Cause.** The cell joined all names, unquoted and without wrapping.

**Fix.** It quotes the first three, counts the others and wraps. The pinned laptop's message already names its cause in its first
clause.

**Tests.** `tests/system/admin_page/partition_named_all_reads_as_full_copy.py`.
`tests/system/admin_page/many_partitions_hide_columns.py`.
