# A differing row with a key above 8 MiB stopped comparisons

- **Found by.** A check of the fix for cap8.
- **Symptom.** `compare` stayed incomplete, with a warning.
- **Cause.** A request or reply with that key exceeded a frame.
- **Fix.** Such a message is sent in fragments.
- **Cost.** New fields in protocol version 3. With an older peer the comparison is still postponed.
- **Tests.** `repro/clients/comparison_fails_on_large_key.py`.
