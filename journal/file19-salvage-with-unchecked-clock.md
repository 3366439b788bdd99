# Salvage with unchecked clock

Found by an independent, model-run code review. After the replacement of a corrupt file, an edit under a fast clock beat a later
one.

**Cause.** The salvage built final batches before any clock check.

**Fix.** It copies the outbox with its clock evidence, and the ordinary seal follows. Only an outbox that starts before the
snapshot's horizon (400 days at a depot) still becomes batches at once, because only batches get collected clocks back.

**Tests.** `repro/review/salvage_fast_clock.py`.
