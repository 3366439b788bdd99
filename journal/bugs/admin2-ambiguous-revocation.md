# Withdrawing `--key-destroyed` revoked the replacement

**Found by** an independent, model-run test of depots and revocation.

**Symptom.** The second `revoke north` permanently revoked the new depot of that name.

**Cause.** A name always meant its active site.

**Fix.** `revoke` refuses a name that can mean either, and `--site-id` selects one.

**Cost.** None measured.

**Tests.** `repro/replication/second_revocation_hits_replacement.py`.
