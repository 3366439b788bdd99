# A rebuild dropped headquarters' adopted local trigger

Found by an independent, model-run test of the fixes to local objects; no release had it. An unreplicated queue received
no more rows.

**Cause.** local8's fix published the trigger, so local7 reached it.

**Fix.** A trigger that fills only ordinary tables stays the site's own.

**Cost.** local7 still reaches the adopted triggers of a virtual table (local26). Without them its index would be empty
on every other site.

**Test.** `repro/regressions/rebuild_drops_adopted_trigger.py`.
