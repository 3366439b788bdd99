# Damaged batches and control records

## Stored batches

A sealed batch that is not pushed yet has no other copy, and a flipped bit in it replicated as a new batch.

| Option | Result |
|---|---|
| Verify the hash, and fail | Detects the damage and loses the edits |
| Rebuild the batch from the rows and their clocks | Not built. It changes the hash of every later batch, and a held batch has no rows |
| Keep two copies | Not built. It doubles the bytes of photos |
| Chosen: a CRC-32C and one XOR block for 16 data blocks | 6.25% and 4 bytes more. It corrects a run of up to 1/32 of a part, and the batch keeps its hash |

Wider damage makes `data.db` count as corrupt, and its recovery keeps the readable edits.

## `control.db`

Verifying every signature at each start would delay each command. Each row has a checksum instead, which every read
checks. A server also checks the whole file at its start and hourly, because a damaged index can hide a revocation.
A repair keeps each record whose signature verifies, so damage to a derived column loses nothing.

Two wrong guesses: `DROP TABLE` cannot be relied on for a damaged b-tree, so the repair empties `sqlite_schema`; and a
connection that has met `SQLITE_CORRUPT` refuses writes until its transaction ends, so a second connection reads.
