# A corrected link row was listed as dropped

**Found by** an independent, model-run test of migrations.

**Symptom.** A late INSERT into a table of only key columns stayed listed although its correction showed.

**Cause.** The entry of an INSERT without values was not among the consumed columns.

**Fix.** It is consumed with the key. `DiscardedWriteSearch` lists such an INSERT if the file discards it.

**Cost.** None.

**Tests.** `tests/system/corrections/corrected_link_row_listed_as_dropped.py`, `DiscardedWriteSearchTest`.
