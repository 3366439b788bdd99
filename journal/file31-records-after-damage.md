# Records after damage

A known limit of 0.2.0. Recovery kept an outbox only up to its first unreadable record.

**Cause.** It read the outbox in one scan.

**Fix.** It [keeps the later records and records the unreadable ones again](file6-damaged-outbox-page.md). An unpushed sealed
batch that is damaged beyond its parity is still only reported, and applications must still close the file.

**Tests.** `SalvageFuzzTest`.
