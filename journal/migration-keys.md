# Keys that a migration assigns

## The problem

SQLite reuses the key of a deleted last row. Sites identify a row by its key, so a late edit of the deleted row then changes
the new one. The dry run tried to tell a refilled lookup table, which needs SQLite's keys, from a new row, which needs an
unused key. Both leave the same statements and tombstones, so each rule broke another history: the two attempts at
pub62 caused pub68 and pub73, and pub56, pub62, pub66 and pub71 stayed open. [`bugs/`](bugs) has each attempt.

## Options

| Option | Result |
|---|---|
| Always reuse | A late DELETE removes an unrelated new row (pub58, pub61) |
| Always skip | A literal reference to the key 1 has no parent (pub24) |
| Infer the intent from the kind of DELETE | The four open bugs |
| Refuse, and let the file say which it means | Chosen |

## The design

The dry run assigns SQLite's keys. A temporary trigger fails the statement if one would not exceed the table's high-water
mark, and the error offers `PRAGMA syncline_keys`. Headquarters keeps every tombstone, so the mark is computed and not stored;
it counts as unknown if headquarters has collected row clocks.

Two things stayed against the first plan:

- A table whose keys sites have assigned continues above its mark without a pragma. SQLite's numbering means nothing there, and the
  refusal would depend on which row some laptop deleted last.
- A counter that a file sets is still recorded. Otherwise `UPDATE sqlite_sequence SET seq = 1000` would silently stop affecting later files.

## Cost

Nineteen of 24 black-box scripts about such keys needed a pragma, so users who reseed tables will meet the refusal. Their expected rows did not change.

## Which table a name means

The mark and the pragma belong to a table of the previous version, but a statement can name a rebuild's copy. The first design joined all names
that renames connect, so two rebuilds through one temporary name shared both (pub75). `TableNameHistory` instead follows the one table that has the
name at that statement, back to its creation and forward to its last name. The planned catalog then says which table it continues.
