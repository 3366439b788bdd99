# Pinned corrupt site

Found by an independent, model-run code review. A pinned device never replaced its corrupt file.

**Cause.** The snapshot's version exceeded the pin.

**Fix.** Depots have no older snapshot, so the pin rises to that version, with a warning.

**Tests.** `repro/review/salvage_pinned_site.py`.
