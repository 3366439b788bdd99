# A refill skipped keys in a table that an earlier release created

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** A table without AUTOINCREMENT continued after its old keys once headquarters had inserted a row.
- **Cause.** Earlier releases added the keyword without a mark. [pub56](pub56-refill-in-steps.md) takes a counter as evidence of a
  declared keyword, but an INSERT also creates one for the added keyword.
- **Open.** Both declarations leave the same schema and counter, and need different keys. Skipping keys is the safer error,
  because a late edit cannot change another row.
- **Rejected fixes.** Treating the keyword as added reuses the keys of tables that declare it. Refusing the refill blocks the valid file of
  `repro/schema/old_table_reseed_ignores_merged_counter.py`. Neither was implemented.
- **Tests.** `repro/schema/old_table_with_counter_skips_keys.py` fails.
