# Removing a partition from a pinned laptop

A subscription change loads a depot's snapshot, which has the latest schema version. So a pinned laptop kept a removed partition, although no depot
sent its batches or migration blocks any more. It then waited for both.

| Option | Verdict |
|---|---|
| Send the removed partition until the laptop confirms | A laptop that never confirms, such as a stolen one, would go on receiving it |
| Keep the rows, and ignore links and blocks of that partition | A migration would leave those rows wrong and writable, and the applied chain would be false if the partition came back |
| Load a base from headquarters | It needs headquarters and a base, which ends after 35 days |
| Load a snapshot of the laptop's own replica, without the partition | Chosen. It needs no depot, works at every version, and reuses `SubscriptionCopier` and `RebuildPipeline` |

After each round a laptop thus holds only signed partitions, and receives everything for those that it holds. Gaining one still waits for the pin.
A laptop can be left with the shared tables alone. An empty list in its Hello means all partitions, so it sends one empty name, which release 0.4.0
reads as intended.
