# Each correction alternated the values of a row with a duplicate key

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** Release 0.4.0 had corrected a late row that shared a key with another. After the upgrade, each correction of that file swapped the row's values.

**Cause.** The result keeps both rows, and `TableDifference` emitted whichever differed from the published one.

**Fix.** A published row that equals one expected row of its key stays. Otherwise it gets the values of the first.

**Cost.** One more index lookup for each changed row of a table without a declared primary key. The other row of the key stays hidden, as 0.4.0 left it.

**Test.** `tests/system/upgrade/previous_duplicate_key_alternates_values.py`.
