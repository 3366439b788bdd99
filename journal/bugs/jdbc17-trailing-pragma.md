# A script failed after its commit

**Found by** an independent, model-run test of the clients.

**Symptom.** `UPDATE …; PRAGMA synchronous = OFF` exited with 1, and the UPDATE replicated.

**Cause.** Trailing PRAGMA and VACUUM statements run after the commit.

**Fix.** They are compiled on another connection before anything runs. SQLite cannot run VACUUM inside a transaction, so a failure at run
time cannot undo the commit; the error then says so.

**Cost.** None measured.

**Tests.** `SqlExecutorTest`; `repro/sizes/trailing_pragma_commits_script.py`.
