# A further partition came with the values of a dropped column

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** A laptop that joined after a column was dropped received that column's values with a further region.

**Cause.** The filter of its later snapshots ended at the horizon of its first one, which passed only the hidden inputs of its first partitions.

**Fix.** A subscribed site stores the greatest clock of its first snapshot instead. For the laptops that joined with 0.4.0, a depot raises the filter
to the time of the migration.

**Cost.** Subscribed laptops that joined after such a drop at different times share no snapshot for up to 90 days.

**Tests.** `tests/system/partitions/subscription_change_sends_dropped_values.py`.
