# `revoke` reported success and revoked nobody

**Found by** an independent, model-run test of depots and revocation.

**Symptom.** A restored headquarters printed "Revoked a", and the laptop kept syncing.

**Cause.** The name was resolved before the depots' records were fetched, and a name without an active site counted as success.

**Fix.** `revoke` fetches the records first. If headquarters is not confirmed current, it revokes the name; see admin22.

**Cost.** One more exchange with the depots before the record is signed.

**Tests.** `repro/depots/revoke_misses_reenrolled_name.py`, `repro/depots/revoke_at_restored_only_depot.py`.
