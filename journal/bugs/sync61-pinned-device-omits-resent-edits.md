# Pinned device omits resent edits (open)

- **Found by** an independent, model-run final check, with simulator seed 900119.
- **Symptom.** A pinned device's round can omit edits that were sent again after a revocation's rebuild.
- **Cause.** Not confirmed.
- **Fix.** None was tried.
- **Cost.** None.
- **Tests.** `repro/faults/simulator_seeds_fail.py` fails.
