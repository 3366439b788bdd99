# Only the refusing depot could confirm its refusal

**Found by** an independent, model-run test of the fixes for clients and clocks.

**Symptom.** A rebooted, cut-off depot refused a fast tablet, which next synced with headquarters. Its edit beat a later one.

**Cause.** Only the refusing depot's Welcome had a reading of its clock, and the device kept one depot's refusals.

**Fix.** Each depot gossips the first confirmed reading of each boot and step. A device stores the depot's reading with every refusal,
names those boots in its Hello, and gets the confirmed readings from any depot. If none has arrived when the device passes a check, the refusal
moves nothing: a fast tablet and a slow depot read the same.

**Cost.** Three columns in `data.db`, two handshake fields, and a site record of up to 64 readings per depot.

**Tests.** `RebootedClockTest`; `repro/history/refusal_lost_on_failover.py`.
