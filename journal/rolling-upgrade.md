# Rolling upgrade

## Problem

Release 0.1.0 requires equal protocol versions, and cannot read version 2 batches or migrations. Its laptops return
weeks later with unsent edits, and their code cannot be changed.

## Options

Only the last was built; the others were rejected by reading the 0.1.0 code.

| Option | Why not |
|---|---|
| Translate batches down to version 1 | A batch's hash and its stream's signature cover its bytes, and a transform has no version 1 form |
| Send the old laptop everything | It exits with 0 although it merges nothing. A version 2 migration fails its round, possibly before the push ends |
| Report a vector that has nothing to pull | That vector also decides which batches the laptop pushes again, so each round would repeat them all |
| Chosen: name a snapshot that it cannot load, and answer its final report with a refusal | It pushes, pulls nothing, and prints the refusal's text with exit code 1 |

The refusal makes the old laptop try every other depot. A watching one would do that every 15 s, so a depot refuses
it at once only the first time, and later after 100 s, during which its live edits still arrive.

The version field that 0.1.0 checks stays 1 and now means the lowest version. Old depots keep gossiping, since they
store and forward entries that they cannot read, and that keeps three copies of each edit.

An old process could damage an upgraded directory. Only Syncline processes open `control.db`, so its upgrade requires
exclusive use and comes first.

## Not solved

A site that cannot read a batch merges nothing later from that stream until it is upgraded. It reports that.
