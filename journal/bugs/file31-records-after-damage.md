# Records after damage

A known limit of 0.2.0. Recovery kept an outbox only up to its first unreadable record.

**Cause.** It read the outbox in one scan.

**Fix.** It [keeps the later records and records the unreadable ones again](file6-damaged-outbox-page.md). An unpushed sealed
batch that is damaged beyond its parity is encoded again from the row clocks and tables, with its timestamps, as one batch with
all later sealed edits. A column that an unsealed edit has overwritten gets that value one batch early. If the tables, clocks or outbox
are damaged too, no whole copy of the transaction is known to exist, and the loss is reported. Applications must still close the file.

**Tests.** `SalvageFuzzTest`, `repro/limits/damaged_unpushed_batch_is_lost.py`.
