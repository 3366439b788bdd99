# A query in an application's SQL function deadlocked

**Found by** an independent, model-run test of the driver, by reading. A script confirmed it.

**Symptom.** A function that ran SQL during `next()` hung for good if another thread used the connection meanwhile. The timer of `WriteLockLease` is such a thread.

**Cause.** `next()` held sqlite-jdbc's monitor, and the function then needed the connection's. Every other call locks them in the opposite order.

**Fix.** `next()` locks the connection's monitor first.

**Cost.** One more monitor for each row; not measured.

**Test.** `tests/system/driver/function_query_deadlocks.py`.
