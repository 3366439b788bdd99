# Two devices could set a value on an only depot

**Found by** a model-run review of the content comparison.

**Symptom.** The depot took the value, and `history` named no author.

**Cause.** An only depot followed a majority of devices.

**Fix.** Devices can return its lost row clocks, but no value. `compare --keep site` sends the value as an edit of that device.

**Cost.** A damaged value on an only depot that no log has needs that command.

**Tests.** `repro/limits/two_devices_set_value_without_author.py`, `ContentComparisonTest`.
