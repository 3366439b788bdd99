# A query returns wrong rows while another thread writes through its connection

**Found by** an independent, model-run test of the driver. Release 0.4.0 has it too.

**Symptom.** After another connection's commit, a reading thread got NULLs, zeros and repeated rows, without an error, if a second thread wrote through the same connection.

**Cause.** The write copies each open query's unread rows, and replaced the statement's native pointer. A reader that had loaded the old pointer and waited for the connection's monitor then used the reset statement.

**Fix.** The invariant: a call on a result selects its native statement under the monitor that the copy holds. `QueryPointer` does that for every accessor.
The first version [deadlocked with `closeOnCompletion`](close-on-completion-deadlocks.md).

**Cost.** One more uncontended lock for each accessor; not measured.

**Test.** `tests/system/driver/shared_connection_reads_wrong_rows.py`.
