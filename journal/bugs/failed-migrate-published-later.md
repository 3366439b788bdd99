# A failed `migrate` was published later

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** A voter died while it accepted an entry. The operator deleted the file, which dropped a column, and the next `migrate` published it anyway.

**Cause.** Paxos completes an accepted entry, because it can have been decided.

**Fix.** Only a ballot's proposer stores the decision. So an operation that fails records its ballots as withdrawn, and a proposer that finds one as the highest accepted ballot chooses its own entry. A ballot that repeats another operation's entry is never withdrawn. A killed `migrate` withdraws nothing, and reports no failure either.

**Cost.** A value in `control.db`. A restore [into a new directory](mig60-restore-forgets-withdrawal.md) loses it, and so does a publication that `serve` begins before the command has failed.

**Tests.** `failed_migrate_is_published_later.py`, which now waits for the voter's appointment instead of three seconds; `ReservationSimulationTest` checks that no version gets two meanings.
