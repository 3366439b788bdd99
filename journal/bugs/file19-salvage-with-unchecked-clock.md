# Salvage with unchecked clock

Found by an independent, model-run code review. After the replacement of a corrupt file, an edit under a fast clock beat a later
one.

**Cause.** The salvage built final batches before any clock check.

**Fix.** It copies the outbox with its clock evidence, and the ordinary seal follows. Only the transactions before the
snapshot's horizon (400 days at a depot) still become batches at once, because only batches get collected clocks back.
The clock probe that precedes the download is stored first, and restamps them. `recover` [probes too](file58-recover-sealed-unchecked.md); `restore` does not.

**Cost.** A depot with an unconfirmed clock that refuses the site's does not replace its corrupt file.

**Tests.** `SalvageFuzzTest`; `repro/review/salvage_fast_clock.py`, `repro/limits/salvage_seals_old_outbox_unchecked.py`.
