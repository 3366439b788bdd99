# Design decisions

Each file records one decision: the problem, the options with their numbers, what failed, and the choice. An entry
describes the code of its time; the [manual](../README.md#documentation) describes the present. The commits of 0.4.0 up to its first full storm
were squashed, so the ids that entries give for them, and the removed alternatives in them, are not in the history.

Start with [the plain SQLite replica](plain-sqlite-replica.md), [capture](capture-triggers.md),
[the stream log](stream-log.md), [late edits](late-edits.md) and [the page merge](page-merge.md).

[`bugs/`](bugs) has a note for each bug, with its cause and the failed attempts. Those up to release 0.3.0 are named by the bug's id, and those of 0.5.0 by its script.

## Recording edits

| Entry | Question |
|---|---|
| [Plain SQLite replica](plain-sqlite-replica.md) | Why is a replica an ordinary SQLite file, and not an LSM store? |
| [Adoption](adoption.md) | How does an existing database become a replica without a rebuild of its tables? |
| [Capture triggers](capture-triggers.md) | How do triggers record every write, when AFTER triggers alone miss some? |
| [Assigned keys](assigned-keys.md) | How do offline sites assign distinct integer keys? |
| [Upserts and exempt rows](upserts-and-exempt-rows.md) | How can a trigger stop an upsert that it cannot see? |
| [UNIQUE by triggers](unique-triggers.md) | How closely can triggers imitate a unique index? |
| [Costs of capture](capture-costs.md) | What makes large values, connections and migrations expensive, and what would remove it? |
| [Enforcing indexes](enforcing-indexes.md) | How can SQLite enforce UNIQUE in a table that holds merged duplicates? |
| [Skipped AFTER triggers](skipped-after-triggers.md) | How is a write dated and counted whose end record is missing? |
| [Clock anchors and time authorities](clock-anchors-and-authorities.md) | Which clock errors are known, and whose time do depots trust? |
| [Clock readings that fit two histories](clock-proofs.md) | Which misdated edits can no design avoid? |
| [Evidence beyond the uptime](clock-evidence.md) | What must a site record to tell a step from a pause, a sleep or slewing? |
| [Restamping](restamping.md) | How are edits dated that were made under a wrong clock? |
| [Seal speed](seal-speed.md) | How are edits sealed outside the write lock? |
| [JDBC driver](jdbc-driver.md) | Subclass or wrap sqlite-jdbc, and when to begin a transaction? |
| [Keeping the write lock](keeping-the-write-lock.md) | How does a commit survive the closing of a descriptor? |
| [Client bugs that remain](client-limits.md) | Which have no fix, and which only lack one? |
| [WAL bugs of older clients](old-clients-wal-bugs.md) | Can sync trigger them? |
| [Step pairing](step-pairing.md) | Which clock step corrects an error, and which starts one? |

## Merging

| Entry | Question |
|---|---|
| [Row clocks](row-clocks.md) | How are timestamps stored so that an old replica merges as fast as a new one? |
| [Unsealed edits](unsealed-edits.md) | How does a merge treat a row whose local timestamps can still change? |
| [Local trigger queue](local-trigger-queue.md) | In which order do local triggers see the changes of sync? |
| [Order of local triggers](local-trigger-order.md) | What do triggers see at a join, in a cycle of changes, and before a key change? |
| [Step limit](step-limit.md) | How is a trigger stopped that never ends? |
| [Conflicts](conflicts.md) | How is a concurrent write told from a deliberate overwrite? |
| [Copies of a site](copies-of-a-site.md) | What evidence tells a clone's or a restored file's batches from the original's? |
| [Evidence for copies](evidence-for-copies.md) | How does a site learn of a forgotten predecessor, or of the conflicts of its lost file? |
| [Collection](collection.md) | How can old timestamps be deleted while edits of any age still merge? |
| [Merge speed](merge-speed.md) | Where does a merge through SQL spend its time? |
| [Page writer](page-writer.md), [its CPU and memory](page-writer-cpu.md) | How are B-tree pages written to SQLite's WAL safely and quickly? |
| [Streaming page writer](streaming-page-writer.md) | How are any number of rows written in one commit, beside saves and with a fixed heap? |
| [Page merge](page-merge.md) | How does a merge use the page writer while applications edit the same rows? |
| [Merge pipeline](merge-pipeline.md), [pull pipeline](pull-pipeline.md) | What happens between the first byte and the commit, and what overlaps? |
| [Write scheduling](write-scheduling.md), and the earlier [merge pacing](merge-pacing.md) | How does sync share the write lock with applications? |
| [One-pass merge](one-pass-merge.md) | How is any backlog merged in one commit, while the site goes on sealing and pushing? |
| [Page size](page-size.md) | Do smaller pages make a merge faster? |
| [Device memory](device-memory.md) | How does a sync stay within 512 MB? |
| [Duplicate batches](duplicate-batches.md) | How is an old duplicate told from a batch of a fork? |

## Schema changes

| Entry | Question |
|---|---|
| [Migration planning](migration-planning.md) | How is a migration checked for sites whose rows headquarters has never seen? |
| [Migration lineage](migration-lineage.md) | How are transforms derived from an ordinary SQL file? |
| [Late edits](late-edits.md) | How does an offline edit pass through a migration that it missed? |
| [Corrections](corrections.md) | How does a late edit pass through a statement that reads other rows? |
| [Corrections and the new schema](corrections-and-new-schema.md) | What happens when a correction meets work on the new schema, or a later-dated late edit? |
| [Old applications](old-applications.md) | How does a pinned site keep receiving rows after a column is added? |
| [One list of what needs a person](review-list.md) | How does an author learn of an orphan, and which entries are false alarms? |
| [Keys in migrations](migration-keys.md) | May a migration give a new row the key of a deleted one? |
| [Migration speed](migration-speed.md) | How does a migration avoid regenerating every trigger? |
| [Online migrations](online-migrations.md) | How does a large migration run outside the write lock? |
| [Published keys](published-keys.md) | How does a row keep its key when a file runs again? |
| [Listing by experiment](listing-by-experiment.md) | Which late writes does a file discard? |
| [Masked writes](masked-writes.md) | How does a correction see a write that a late INSERT hides? |
| [Correction inputs](correction-inputs.md) | When does headquarters have every edit that a correction needs? |
| [Fast corrections](fast-corrections.md) | How does headquarters correct late edits as fast as a storm brings them? |
| [Waiting for corrections](correction-waits.md) | How does a site avoid showing a late edit without its correction? |

## The fleet

| Entry | Question |
|---|---|
| [Stream log](stream-log.md) | How does a depot store and serve batches? |
| [Closed streams](closed-streams.md) | How does a round avoid visiting the stream of every past restart? |
| [Subscriptions](subscriptions.md) | How does a laptop receive only its regions, and change them? |
| [Regional depots](regional-depots.md) | How does a depot hold only its regions without giving false evidence about the others? |
| [Gossip](gossip.md) | How does each batch reach each depot once, without a leader? |
| [Depot failover](depot-failover.md) | Which depot does a device use, and which depots vote? |
| [Control records](control-records.md) | How do migrations, enrollments and revocations spread? |
| [Publication quorum](publication-quorum.md) | What keeps a restored headquarters from publishing a version twice? |
| [Seven voters](seven-voters.md) | How does `migrate` work when half of 1,000 depots have left? |
| [Revoked depots](revoked-depots.md) | What can a stolen depot key still write? |
| [Rolling upgrade](rolling-upgrade.md) | How do releases coexist? |
| [Feature level](feature-level.md) | How does the previous release keep pulling during an upgrade? |
| [Old releases](old-releases.md) | Why does a release sync only with the previous one? |
| [Snapshot transfer](snapshot-transfer.md) | How is a 2 GB file sent so that it can resume? |
| [Snapshot catch-up](snapshot-catch-up.md) | When is a snapshot faster than the log? |
| [Rebuilding a replica](rebuild-pipeline.md) | How does a site replace its contents without showing a part of them? |
| [Recovery bugs that stay open](recovery-open-bugs.md) | Which faults of the recovery procedures have no fix, and why? |
| [Recovery without evidence](recovery-without-evidence.md) | What does a site do when only another one has the timestamps, rows or edits that it needs? |
| [Snapshot costs](snapshot-costs.md) | Where do catch-up, backup and join spend their time? |
| [Missing rows](missing-rows.md) | When must an update wait for its row's INSERT? |
| [Limits of holds and moves](hold-proofs.md) | Which waits, partial transactions and losses of moved rows can no program avoid? |
| [Apply pipeline](apply-pipeline.md) | Which batches must commit together, what proves that a row has arrived, and where does a cold sync spend its time? |
| [CPU time of a warm sync](merge-cpu.md) | Which stages take the CPU time of a warm sync, and what did each change save? |
| [Dead depots](dead-depots.md) | When may a log drop entries that some depot lacks? |
| [Records of 40,000 devices](device-records.md) | What must a laptop and the admin page know of every device? |
| [The fleet's sync times](sync-times.md) | How does any depot know which laptop was slowest this morning? |
| [Load on a depot](depot-load.md) | What do a bounded WAL and many watchers cost? |
| [1,000 depots](thousand-depots.md) | Do 1,000 depot processes converge after faults? |
| [Working day](working-day.md) | What does a constant flow of small edits cost a laptop? |
| [Pinned partition removal](pinned-partition-removal.md) | How does a laptop leave a partition without a snapshot? |
| [Versions of 0.5.0](release-0.5.0-formats.md) | Why do fixes need a new feature level? |

## Damage and recovery

| Entry | Question |
|---|---|
| [Content comparison](content-comparison.md) | How is divergence told from lag while the fleet writes? |
| [Equal damage](equal-damage.md) | Whose agreement shows that a row is intact? |
| [Drift repair](drift-repair.md) | How are writes found that capture missed? |
| [Replaced files](replaced-files.md) | What happens when a file is restored, copied, foreign or corrupt? |
| [Damaged files](damaged-files.md) | How does a site treat damaged row clocks, and what does salvage keep? |
| [Damaged records](damaged-records.md) | How does the only copy of a batch survive a flipped bit? |
| [Export replay](export-replay.md) | How is an exported script applied among later writes? |
| [Stale table copies](stale-table-copies.md) | How does `repair` tell a client's write from an outdated copy? |

## Commands and code

| Entry | Question |
|---|---|
| [Command-line safety](command-line-safety.md) | Which defaults keep a mistake from replicating? |
| [Cold start](cold-start.md), [TLS in a cold process](tls-cold-start.md) | How does a command start quickly? |
| [The cold laptop](cold-laptop.md), [its compiler](first-merge-compiler.md), [its first part](first-part.md) | How does a new process on two cores make a backlog queryable about as fast as plain SQLite? |
| [Background work](background-work.md) | How do scans and checkpoints stay out of the way of a backlog and of saves? |
| [Exit checkpoint](exit-checkpoint.md) | What does `sync` do with a large WAL before it exits? |
| [Components](components.md) | How does a feature join the merge, snapshots and salvage without editing them? |
| [The change feed](change-feed.md) | How does another program follow a site's rows through crashes and restores? |
| [Log queries](log-queries.md) | How do `history` and `conflicts` search a large log? |
| [Idle readers](idle-reader-lock.md) | How does sync get the write lock from a transaction that has only read? |
| [Certain lists](certain-lists-and-dropped-inputs.md) | What counts as lost work, and who keeps the values of a dropped column? |
| [Erasure at the sender](erasure-at-the-sender.md) | How does a joining site receive no dropped value, and who lists a late one? |
| [Value-dependent indexes](value-dependent-indexes.md) | What happens to an index on a value that SQLite versions read differently? |
| [Version-dependent local indexes](full-text-rounding.md) | Why does sync not rewrite them? |
| [Package structure](package-structure.md) | How were the packages split? |

## Tests and measurements

| Entry | Question |
|---|---|
| [Test tiers](test-tiers.md) | Which tests does `mvn verify` run, and which only `.ci/run`? |
| [Flaky tests](flaky-tests.md) | Which scripts depended on timing, and how does the barrier wait for a depot? |
| [CI duration](ci-duration.md) | Where does the time of `.ci/run` go, and what shortens it? |
| [Modules](modules.md) | Where do the modules and packages divide, and which cycles had to go? |
| [Generated histories](generated-histories.md) | What shows that replicas are right, and not only equal? |
| [Simulator](simulator.md), [its findings](simulator-bugs.md), [at scale](simulated-scale.md) | How does the production code run deterministically under faults? |
| [Chains of partitions](partition-chains.md) | How are an author's batches ordered across partitions? |
| [Process checker](process-checker.md) | How are the promises checked on real processes? |
| Fault checks of [corrections](fault-check-0.4.0.md), the [apply pipeline](fault-check-apply-pipeline.md) and the [speed changes](fault-check-speed.md) | Which promises held in recorded runs under faults, and on which commits? |
| [Final fault check](fault-check-final.md) | Which runs finished on the final code of 0.4.0, and which failed? |
| [Final fault check of 0.5.0](fault-check-0.5.0.md) | Which runs passed on its final code, and which failed? |
| [Fault check of 0.6.0](fault-check-0.6.0.md) | Did the feed, the upgrade, restores and the watcher keep their promises under faults? |
| [Acceptance testing](acceptance-testing.md) | What did use through the command line alone find? |
| [Benchmark method](benchmark-method.md), and its faults in [aging](aged-benchmark-differs-from-depot.md) and [growth](growth-benchmark-holds-batches.md) | How do the benchmarks get their data, baseline and verdict? |
| [The storm with default settings](storm-defaults.md) | What do the shipped commands do in a full storm, and how does a late laptop get its backlog first? |
| [The storm of 0.5.0](storm-0.5.0.md), and [on the way to 0.6.0](storm-0.6.0.md) | With faults, how far is each phase from its limit, and what did each change gain? |
| [Where a storm's time goes](storm-time-breakdown.md) | How far is each phase from the hardware's limit, and who is last? |
| [Storm](storm.md), with the results of [0.1.0](storm-results.md) and [0.2.0](storm-rehearsals.md) | What happens when a whole fleet reconnects? |
| [Costs of the fixes of 0.5.0](fix-costs-0.5.0.md) | Did they slow the reconnect or the catch-up? |
| [Figures of 0.4.0](figures-0.4.0.md), and [of 0.2.0 and 0.3.0](figures-0.3.0.md) | Which speed targets does 0.4.0 miss, and where does the time go? |
| [First version](first-version.md), [figures](figures-0.1.0.md) and [fault results](fault-results-0.1.0.md) of 0.1.0 | What are later releases compared with? |
| [Review of limits and tests](review-0.4.0.md) | Which proposed limits of 0.4.0 failed, and which tests are weaker? |
| [Review of the remaining limits](review-remaining-limits.md) | Which narrower limits held, and which fixes leave a part of their bug? |
| [Exemptions of the checkers](checker-exemptions.md) | What does each checker excuse, and which open bug does that stand for? |
| [Expected failures](expected-failures.md) | How does every open bug get a test? |
