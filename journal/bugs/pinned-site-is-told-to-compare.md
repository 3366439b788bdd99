# A pinned site was told to run a comparison that cannot run (admin37)

- **Found by** a model-run reproduction of the admitted bugs.
- **Symptom.** After a week below the fleet's version, each `sync` advised `compare`, which failed.
- **Cause.** The advice ignored why the comparison was postponed.
- **Fix.** Such a site is told that comparisons resume at the fleet's version. It still compares nothing until then.
- **Cost.** None.
- **Tests.** `pins/pinned_site_is_told_to_compare.py`.
