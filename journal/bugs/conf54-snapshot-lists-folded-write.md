# A snapshot listed a write that a clone had knowingly replaced

- **Found by** the project's simulator (seeds 400233 and 400375).
- **Symptom.** A laptop listed its write as `overwritten` or `deleted`.
- **Cause.** A clone had the write unsent, and folded it into a later one. Only its batch records that, and the laptop loaded a snapshot.
- **Fix.** A loss to a later write of the same site id is `undetermined` if a snapshot shows it first.
- **Cost.** Real conflicts between clones also have that kind after a snapshot.
- **Tests.** `ConflictTest`.
