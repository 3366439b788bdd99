# A refused laptop showed no unsent edits

- **Found by** an independent, model-run test of the admin page in a browser.
- **Symptom.** The page showed 0 for a laptop that had two.
- **Cause.** The figure was from the last accepted sync.
- **Fix.** The heading says so, and a refused site has no figure.
- **Cost.** None known.
- **Tests.** `repro/admin/refused_laptop_shows_no_unsent_edits.py`.
