# An open connection saved edits on a schema that excludes its version

- **Found by** an independent, model-run pilot of an application.
- **Symptom.** A new application migrated the site while the old one still had a connection. The old one then saved 25 euros into a column of cents, on every site, without an error.
- **Cause.** `schemaVersion` was checked only when a connection opened.
- **Fix.** Invariant: a connection commits edits only on a schema that admits its `schemaVersion`. Each commit checks that. Queries and local tables are not checked.
- **Cost.** One indexed query per commit of a connection with `schemaVersion`.
- **Tests.** `driver/open_connection_writes_past_its_version.py`, `ApplicationVersionTest`.
