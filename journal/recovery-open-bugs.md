# Recovery bugs that stay open

The invariant: each procedure of the runbook keeps every confirmed edit and revocation, or names what it cannot keep. An independent, model-run review has [checked the arguments](#what-they-prove) by reading.

## Two histories with the same evidence

Each argument gives two histories that seem to need different results, and in which the deciding site has the same files and gets the same answers.

| Bug | First history | Second history | What the product does |
|---|---|---|---|
| drift13 | Two laptops rebuild a table and each inserts a row without a key; SQLite assigns 3 to both. They are two rows | Each inserts a row with the explicit key 3. By the merge rules they are one row | The rows merge, and the earlier author lists its values as `duplicate_key` |
| drift15 | After a rebuild, one transaction sets a value to NULL and updates another row. Both or neither must replicate | The rebuild cleared the value, and the update was a transaction by itself. It alone must replicate | It replicates the update, keeps the doubtful row and exits with 1 |
| open7 | A lost edit is from day 0, and must lose to an edit of day 1 | It is from day 2, and must win. Its only copy has no timestamp, and one batch can span both days | It wins. `recover` warns, and the other author lists its value |
| sync18 | A laptop shows an edit that the restored only depot made and lost. The depot must regain it | The laptop's user wrote that row and its clock into the file. The depot must refuse it, since a device writes only as itself. Signatures cover ranges of the log, and none is left | `sync` exits with 1 and names `recover` |
| open3 | Only a laptop that was enrolled after the backup has version 2. The restored headquarters must not publish | That laptop and that version never existed. It must publish | It publishes. The branches refuse each other, and the runbook merges their edits |
| admin36 | A pinned laptop has a value of a column that a later version drops, and it is honest | The revoked depot forged it. Without a base, no trusted file has that column | It is rebuilt at the fleet's version and rejects writes until the user confirms |

Two attempts, and one option:

- drift13: `repair` was changed to keep a copy and exit with 1 for each missed INSERT whose key follows another one. That only satisfies the script, which accepts the exit code: the rows
  still merge, and each explicit next key was reported too, in three tests of `RepairInferenceTest`. It was undone. Withholding those rows would remove every single laptop's new rows. Giving them other keys breaks the second history and each reference without a foreign key.
- drift15: `SuspectedLoss` was changed to withhold each missed update of a table once one of its rows is in doubt. Nine cases of `RepairInferenceTest` failed, because
  certain edits then reached no other site (B1, X6): one DELETE or NULL after a rebuild turns a week of writes into manual work. A transaction over two tables would still be split. It was undone.
- open7: holding the recovered edit until an operator decides moves the same choice to someone with the same evidence, and the values of both sides are already listed. It was not built.

That a snapshot's damaged value can replace an intact one (rec53) is of the same kind: without a timestamp, damage and an edit that only one side has leave the same row.

## What they prove

| Bug | Result |
|---|---|
| open3 | A proof, because the manual lets headquarters publish once every site that it knows has confirmed |
| open7 | A proof for a file that has collected the timestamp. Keeping timestamps longer would decide more cases |
| drift13 | No proof. The second laptop could keep its row and exit with 1 in both histories, as it does if the first has synced. A depot that both reach [now orders the repairs](bugs/drift13-repairs-merge-new-rows.md), unless they overlap |
| drift15 | No proof. Withholding the writes destroys nothing in either history, but the attempt broke other promises |
| sync18 | No proof. [An attempt](bugs/sync18-restored-only-depot.md) made a lost value replace a later one. The evidence is equal only because no signature outlives the log |
| admin36 | No proof and no attempt. The pair needs a dropped column, but the script's migration only adds one. `revoke` [names the laptop](bugs/admin36-revoke-names-missing-base.md) |
| rec53 | No proof. [An attempt](bugs/rec53-snapshot-replaces-undated-value.md) listed ordinary edits as damage. A stored checksum would tell damage from an edit |
| rest85 | A proof for ids of 16 bits. The same backup can have been restored before, without a voter, and that copy can have issued any id that this one could choose. Both copies have the same files and reach nobody. Two sites with one id corrupt each other's chains, so `enroll` refuses and names the voters |

## Not attempted

| Bug | What a fix needs |
|---|---|
| open14 | The key expression in the stored migration; see [the earlier attempt](bugs/repair52-key-change-blocks-held-row.md) |
| drift15, also | A transaction can write a table without capture and one with it. The site sends the captured part during the drift, so withholding the missed writes alone does not make it whole |
| mig60 | A restore over the directory [keeps the withdrawal](bugs/mig60-restore-forgets-withdrawal.md). Nothing helps if the voter has accepted, and headquarters is restored without its directory. In one history the voter's answer was lost and `migrate` failed; in the other it arrived, and a laptop has applied the version. The voter and the restored files are the same, and the second history must complete the entry. A further round only moves the doubt to its last message. Asking every site would decide it, but one absent laptop would then stop publications. Nobody else has checked this argument |
| rec52, offline | The row clocks of a depot, which [only an online laptop gets](bugs/rec52-replay-replaces-collected-value.md). Every value that was never edited looks the same, so a refusal would stop nearly every old script on a laptop |
| rec56 | For a branch that the author [regains over 64 batches late](bugs/rec56-abandoned-branch-is-skipped.md), evidence that tells its end from a duplicate that was applied again. Linking to the latter [blocks subscribed laptops](bugs/restored-author-blocks-subscribed-laptop.md) |
| rec57 | A replica at the pinned version with exactly the edits that fit it. A base has only those from before the migration |

## Admitted limits that name what they cannot keep

| Limit | Why the invariant holds |
|---|---|
| `restore` over a file with a damaged outbox keeps only the whole earlier transactions | The only copy of the others is destroyed, as with a lost disk. The warning names the loss, and `replaced-N` has the tables |
| A pinned device shows a revoked depot's rows while headquarters is unreachable | No other site has its version's rows. `sync` exits with 1 and says so |
| Headquarters' unsent edits stay in `replaced-N` if their version is published again with other effects | Applying them would write to the wrong columns. `sync` and `status` warn until they are exported |

An independent, model-run review found no proof in the argument for mig60: a commit round that can end as "in doubt" is safe in both histories.
