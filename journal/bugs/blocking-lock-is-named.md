# The warning of a blocking lock sometimes omitted its process

**Found by** one failure of `blocking_lock_is_named.py` in a CI run with a load average above 100.

**Symptom.** `fleet` and `status` named the process, and the log of `sync` did not.

**Cause.** The log was not kept, but in that run 18 of 300 reads of `/proc/locks` missed a lock that was held throughout. The warning is written before the report that `fleet` shows, so it was not late. It comes from one read of `/proc/locks`,
which Linux returns a page at a time, and which skips entries while other processes release their locks.

**Fix.** `LockWait` reads the list up to eight times.

**Cost.** Up to seven more reads for each description of a lock that has just been released.

**Tests.** `blocking_lock_is_named.py`. No test forces a skipped entry.
