# Two branches of a stream that end at one offset were not detected

- **Found by** the project's review of revocation.
- **Symptom.** Two depots held different entries that a third had signed for the same offsets, and neither reported it.
- **Cause.** Hash chains were compared only when a range was appended, and a mismatch was only logged.
- **Fix.** Neighbors exchange the chain hash of each idle stream that ends at the same offset on both. Either kind of mismatch is
  a warning in `status` that names the signer. A compromised depot can still write in any site's name, because authors do not sign
  their batches.
- **Cost.** One protocol field; about 20 bytes for each stream and link.
- **Tests.** `repro/limits/stream_branches_of_equal_length.py`.
