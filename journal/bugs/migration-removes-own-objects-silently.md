# A migration removed a site's own triggers and indexes without a report

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** A published trigger replaced a site's different trigger of the same name. The rebuild of a local table dropped the site's trigger and UNIQUE index on it.

**Cause.** `SiteObjects` remembered only the objects of replaced replicated tables and views, and forgot any whose name the migration used.

**Fix.** After a migration, each own index, view and trigger exists or is reported, except a plain index. An own index on another table no longer fails the migration by its name.

**Tests.** `ReusedNameTest`, `published_trigger_replaces_own_trigger.py`, `local_rebuild_drops_own_objects.py`.
