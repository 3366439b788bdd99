# A round timed out on a slow link while bytes flowed

**Found by.** An independent, model-run test of depots.

**Symptom.** Pulls at 32 kbit/s and pushes at 14 kbit/s ended with "no progress".

**Cause.** Only whole messages counted as progress.

**Fix.** The bytes of an incomplete frame count too. A depot that is receiving one sends a message with each heartbeat,
because the device sees only its own send buffer.

**Cost.** None.

**Tests.** `repro/depots/slow_laptop_link_never_progresses.py`, `repro/replication/slow_push_times_out.py`.
