# A rebuild dropped adopted full-text triggers

- **Found by:** an independent, model-run test of local objects.
- **Symptom:** an unreplicated full-text table received no rows after a rebuild. 0.2.0 kept the triggers at headquarters.
- **Cause:** adoption publishes those triggers, so local7 reached them.
- **Fix:** that of local7.
- **Cost:** none beyond that of local7.
- **Tests:** `repro/regressions/rebuild_drops_adopted_full_text_trigger.py`.
