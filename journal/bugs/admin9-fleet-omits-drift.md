# `fleet --not-synced-since` omitted uncaptured writes

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** A laptop without capture triggers counted as having pushed everything.
- **Cause.** A problem counted only together with captured edits.
- **Fix.** A site with drift reports unsent edits of unknown age.
- **Cost.** None known.
- **Tests.** `repro/operations/fleet_omits_uncaptured_writes.py`.
