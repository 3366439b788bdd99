# A serving depot ignored disputes

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A slow depot refused headquarters' `sync`. When `serve` started there, its correct edits moved back.

**Cause.** `LocalWriter` recorded the passed check without the disputes and readings that a device receives in its Welcome.

**Fix.** It reads them from its own log. `ClockRecorder` requires them of every caller.

**Cost.** Two more reads when a depot starts sealing.

**Tests.** `repro/history/serving_depot_ignores_dispute.py`.
