# `history` reported a visible write as dropped

**Found by** an independent, model-run test of migrations.

**Symptom.** After a corrected UPDATE of some rows, every earlier write of that column had the outcome `dropped`.

**Cause.** Such an UPDATE ends the column's id, and `WriteHistory` did not look at the row.

**Fix.** It follows the column to its successor of the same name, and compares the values.

**Cost.** A write whose value the file has changed is still reported as `dropped`.

**Tests.** `tests/system/corrections/history_lists_visible_write_as_dropped.py`.
