# Recovered edits in no stream

Found by an independent, model-run test of the operator's tools. The unsent edits that `recover` merged reached no other laptop.

**Cause.** They were only rows of the snapshot, and in no stream.

**Fix.** The snapshot file also has their batches, and `recover` appends those to a new stream of the depot before it merges. A
device refuses such a file.

**Tests.** `repro/operations/recovered_unsent_edits_not_replicated.py`.
