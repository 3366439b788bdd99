# Retention ignored a device that contradicted the date

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** An only depot and one device booted a year ahead. Today's conflicts were deleted although a correct device had been refused.

**Cause.** `allowsRetention` ignored disagreeing devices.

**Fix.** Retention waits until the agreeing sites outnumber a group with one steady or two rebooted devices.

**Cost.** In a fleet of two devices, a drifted one suspends retention until it is corrected. A device counts only once it has reached the running process.

**Tests.** `ClockMonitorTest`; `repro/history/only_depot_and_device_share_wrong_date.py`.
