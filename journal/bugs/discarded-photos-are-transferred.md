# Photos that were inserted and deleted offline are sent to every site (open)

- **Symptom.** Ten photos of 1 MB that a laptop inserted and deleted before its sync are uploaded, and every site downloads them.
- **Cause.** Edits fold only within a chunk. A batch ends after 1 MiB of values, so that earlier edits do not wait for a large upload, and each photo's DELETE is in a later batch.

| Option, on paper | Obstacle |
|---|---|
| Send the INSERT without its large value | A site that has only the earlier batch shows a row that never existed, and a NOT NULL column fails |
| Omit the INSERT | Later edits of its batch can refer to the row, so a site would show a part of a transaction |
| Extend the batch to the DELETE, and fold across chunks | Correct, but the seal needs a pass over the outbox that finds overwritten large values, and the urgent edits in between wait for the surviving photos |

Nothing was built. The third option is the one to try.
