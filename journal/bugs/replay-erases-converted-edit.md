# A losing statement erased a converted edit

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** A total was 12 instead of 60, without a warning.

**Cause.** A losing write reset each derived column to its value before the script.

**Fix.** It resets the column to the script's last converted value.

**Cost.** The replay holds those values in the heap.

**Tests.** `replay_erases_converted_edit.py`.
