# A conflict on a transformed column named another column

- **Found by** an independent, model-run check of recorded histories.
- **Symptom.** After two renames, writing the lost value again overwrote the wrong column.
- **Cause.** The list used the last name of the hidden column.
- **Fix.** If the live column that replaces it is an exact copy, or another column has that name, the list uses the name of the
  replacing column. Otherwise it keeps the old name, because the value is unconverted.
- **Cost.** None.
- **Tests.** `ConflictTest`, `repro/history/conflict_names_other_column.py`.
