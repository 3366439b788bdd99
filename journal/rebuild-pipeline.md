# Rebuilding a replica

## Problem

Six bugs had one cause: a site reached a new state in several commits, or guessed a part of it. A replacing snapshot hid
transactions until the log merged them again (sync54). A migration committed before its rows (pub38, pub72). A large group of late
batches was split (sync16). A pinned device undid forged edits with a newer snapshot's values (admin5), or lost its pin (file23).

## Choice

`RebuildPipeline` opens the downloaded snapshot as a private replica, and advances it with ordinary migrations and merges. It then
verifies the result, and passes it to the existing installer. The staged file is what the depot would have sent had it merged
those batches first, so the installer needed almost no new case. `RebuildPipelineTest` fails a rebuild at each of its commits.

| Option | Outcome |
|---|---|
| Replay the log in the installing transaction | Not built. Local triggers would see a DELETE and an INSERT of each row that stays |
| Keep a visible row whose batch the depot cannot apply | Not built. An absent row without a clock was either never inserted or deleted later, so it is a guess. The old state stays instead |
| Defer a restore's unsent edits when their migration awaits clocks | Taken. The replaced file has collected the same clocks |
| Split a group of late batches, or commit it with SQL | The first shows losing values. The second once held the lock for 8.8 s (sync16). The group now applies to a copy that `StagedLoad` installs; SQL is the fallback |
| Keep a base before each migration at headquarters | Taken. It costs one copy of `data.db` for each `migrate` within the retention, and replaces `UnverifiedWriteRemover`. It also has the timestamps that sync17 lacked. Advancing a base over weeks of a large fleet's log was not measured |
| Seal the edits of headquarters in the base's copy | Not built. A later clock correction would leave other timestamps in the base. `migrate` waits about two seconds for the seal, and otherwise warns |

## What failed

- Own batches that merge in the staged file list their lost writes there. Two scripts failed until the installer copied those entries.
- A deleted own batch was first to be regained by its hash, then from its report. A device's log need not have it at all, so its
  writes are encoded from the rows.
- The limit for `recover` (repair22) was assumed to be safe already. Its script showed that the losing author listed nothing,
  because a recovered write has site id 0, like a lower bound.

## Wrong guesses

sync61 and conf59 were blamed on rebuilds, which their seeds happened to contain. In sync61 a pinned site held a batch for a
dropped column that was added after its horizon, and so had no collected timestamp. In conf59 the lower bound of a restored clock
had the encoding of "the author had no such row". Both seeds passed with only those two changes.

## Limits

An edit beyond every reachable history waits for headquarters (sync30). `recover` cannot order a lost edit without a timestamp
(repair22). Each script runs both histories.
[A later decision](recovery-without-evidence.md) ended sync45 and the rest of admin5 and repair22.

## Joining, lost files and restores

`join` and the replacement of a lost file now migrate and merge the log in the staged file, so a site no longer shows the snapshot's older state first.
`FileReplacementCrashTest` crashes a restore, and the replacement of a corrupt and of a lost file, at each commit. `restore` and the salvage of a corrupt file still have
their own sequence in `ReplicaSalvage`. The plan was to delete over 1,000 lines by moving them, but reading them showed that each candidate does a job that the pipeline cannot:

| Candidate | Lines | Why it stays |
|---|---|---|
| `OutboxTransfer`, `OutboxInterleaver`, `PendingEditApplier`, `SeenRowTransfer` | 630 | The pipeline seals first, which needs a depot's clock check. A restore is offline, so its edits must stay unsealed, with their clock evidence. Always deferring them would hide a user's saved edits until the next sync |
| `LocalObjectTransfer`, `LocalTriggerReplay` | 340 | The pipeline keeps local objects by committing into the old file, whose internal tables can be the damaged part |
| `BatchRecovery` | 110 | It encodes one batch, so that transactions stay whole. `BatchReconstruction` splits by author, version and size, so that hidden columns stay exact |
