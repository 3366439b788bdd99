# A revocation raises a pin without notice

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** After a depot's revocation, a pinned laptop without a base is rebuilt at the fleet's version and rejects writes. `revoke` said nothing.
- **Cause.** Only the laptop's rebuild checked for the base.
- **Fix.** `revoke` names each device that has reported such a pin, before its next sync rebuilds it. It does not refuse, because that would leave a stolen key valid.
- **Still open.** The rebuild itself, also if the base is lost after the revocation. No rebuild at the pinned version without a base has been tried.
- **Cost.** The revocation of a depot reads the sites' reports; not measured.
- **Tests.** `revocation/revoke_names_pinned_device_without_base.py`, and `revocation/pinned_device_without_base_loses_revoked_rows.py` as an expected failure.
