# The fork procedure edits another lookup row

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** Both branches publish a lookup table with other keys. The abandoned branch renames one row, and the exported script renames another row of the kept branch without a warning.
- **Cause.** The check of [rest81](rest81-fork-misdirects-assigned-keys.md) skips edited values, so one constant column made two rows look the same.
- **Fix.** If a value is edited, no other row of either table may share the remaining values. Treating every edited row as unsafe would make all edits of a copied table manual work. The migration's own rows are no longer in `data.db`.
- **Not covered.** Remaining values that follow the key, such as a position, and tables with one row each. Neither was tested.
- **Cost.** More statements become comments. One scan of both tables for each set of edited columns; not measured.
- **Tests.** `restore/fork_procedure_edits_other_lookup_row.py`.
