# `sql` called rolled-back statements committed

**Found by** an independent, model-run test of the fixes for clients and clocks.

**Symptom.** A script without COMMIT failed in a trailing VACUUM, and the error said not to run it again.

**Cause.** The message did not check for an open transaction.

**Fix.** It does.

**Cost.** None measured.

**Tests.** `repro/clients/sql_claims_rolled_back_commit.py`.
