# A migration's INSERT took the key of a row that headquarters saved meanwhile

- **Found by** an independent, model-run test of migrations.
- **Symptom.** A row that an application inserted during the prompt of `migrate` vanished on every site.
- **Cause.** The dry run assigned keys from headquarters' next run, which the application used too.
- **Fix.** A migration takes its keys from the runs of site id 0, which no site has.
- **Cost.** None.
- **Tests.** `repro/schema/migration_key_collision.py`. It also counts the migration's rows, because with fixed timestamps the collision replaced one of those instead.
