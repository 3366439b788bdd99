# Files that are restored, copied, foreign or corrupt

## A running process

After SQLite's `.restore` beneath `sync --watch`, the push remembered a sequence number that the file used again. Other components cache
outbox positions, schema cookies, log heads and pages. Validating each cache would have to be repeated for every new one, so a
monitor checks the file keys and the counters that only a restore lowers, and the whole node is replaced. Copying over the file
changes neither its key nor, through SQLite's page cache, its counters; the monitor therefore reads them again after dropping that cache.
A restore and a new commit can both happen between two checks, so the push and its receipts also compare batch hashes.

SQLite leaves the WAL of a renamed database behind and replays it onto the new file. A fully checkpointed WAL is truncated first. Any
other can hold commits to either file, and no frame says which. It stays, and the full comparison that follows repairs the result.

## A restored only depot

Devices deleted relayable ranges after 7 to 14 days even where one disk was the only other copy. They now keep them up to the
64 MiB limit. Beyond it only rows remain, which nobody has signed. Letting the depot load a device's snapshot by itself would let that
device write as any site, so `sync` fails and names the loss, and `recover` is the operator's statement of trust.

## A second running server

A restore onto new hardware and a staging copy have the same files. Only the original's being alive tells them apart. The copy dials
the address that it last announced, and neighbours refuse a second instance id while the first one's link carries data. A copy that
starts while the original is down is, by all evidence, its successor; the original is then the one refused.

## Two laptops with one credentials file

Their chains fork and both merge correctly, so the case is only reported. A token passed through the depots would have needed
fleet-wide state and raced with two processes on one directory. The local test is enough: a site receives a batch under its own id that it
did not seal and that is newer than its own join or restore. A whole disk image that is rolled back gives the same warning once.

## A corrupt `data.db`

Copying the readable rows into a sound file and catching up later would show missing rows without an error, and the outbox's
reconciliation could turn them into deletes. So the new file starts from a snapshot, and only unsent batches, the outbox up to its first
unreadable record, local objects and the pin are carried over. The file is replaced only while no application has it open, since a commit between the
salvage and the replacement would be lost.
