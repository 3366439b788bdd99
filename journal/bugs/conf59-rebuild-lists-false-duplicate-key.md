# Rebuild lists false duplicate key (open)

- **Found by** an independent, model-run final check, with simulator seed 900161.
- **Symptom.** A site can list a false `duplicate_key` after a revocation's rebuild.
- **Cause.** Not confirmed.
- **Fix.** None was tried.
- **Cost.** None.
- **Tests.** `repro/faults/simulator_seeds_fail.py` fails.
