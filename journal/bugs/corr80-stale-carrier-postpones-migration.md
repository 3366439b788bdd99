# Stale envelopes postponed a migration after a snapshot (corr80)

**Found by** an independent, model-run test of corrections under load.

**Symptom.** A laptop that had held an envelope and then loaded a snapshot stayed on its version at the next corrected migration, for over ten minutes.

**Cause.** An envelope or notice has no segment, so nothing proved that the snapshot had applied it once 64 batches followed. It stayed held, and `hasChainGap` took its forgotten predecessor for an envelope in transit. A duplicate delivery had the same effect.

**Fix.** A snapshot whose vector covers the site's releases the carriers below its floor that it does not hold. `hasChainGap` ignores a batch below the floor.

**Cost.** On a forked chain of headquarters, a site can migrate before a correction of the older branch arrives.

**Tests.** `tests/system/corrections/stale_notice_postpones_migration.py`, `ForgottenCarrierTest`.
