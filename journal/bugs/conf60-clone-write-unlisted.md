# Clone write unlisted

- **Found by** an independent, model-run final check, with simulator seed 900360.
- **Symptom.** A cloned site's lost write can be unlisted.
- **Cause.** Not confirmed.
- **Fix.** None was tried.
- **Cost.** None.
- **Tests.** `repro/faults/simulator_seeds_fail.py` fails.

The later outcome is in [Copies of a site](../copies-of-a-site.md).
