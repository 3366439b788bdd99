# `closeOnCompletion` deadlocked with a write

**Found by** a model-run stress test of the fix for wrong rows on a shared connection, which had caused it. Two of two runs hung within 20 seconds.

**Symptom.** One thread closed the result of such a statement while another wrote through the same connection. Both hung for good.

**Cause.** That fix closes a result under the database's monitor. It moved the close of metadata statements outside, but `closeOnCompletion` has another flag. Closing a statement needs the monitor of `OpenQueries`, which a write locks first.

**Fix.** A result closes under the connection's monitor, which every write holds. That covers both flags.

**Cost.** Closing a result waits for another thread's running statement.

**Test.** `SharedConnectionTest`.
