#!/bin/sh
# Runs a temporary fleet whose laptop holds one region, and moves the laptop to another.
set -eu

syncline=$(CDPATH='' cd -- "$(dirname -- "$0")/.." && pwd)/syncline
fleet=$(mktemp -d)
depot_pid=
trap '[ -z "$depot_pid" ] || { kill "$depot_pid"; wait "$depot_pid" || true; }; rm -rf "$fleet"' EXIT
trap 'exit 1' INT TERM
cd "$fleet"

mkdir migrations
cat >migrations/V1__jobs.sql <<'SQL'
CREATE TABLE job(region TEXT NOT NULL, id TEXT NOT NULL, state TEXT, PRIMARY KEY(region, id));
INSERT INTO job VALUES ('north', 'pump', 'open'), ('south', 'fan', 'open');
SQL
"$syncline" init hq --partition-column region
"$syncline" partition add hq north south
"$syncline" migrate hq migrations --yes
"$syncline" serve hq --listen 127.0.0.1:0 >depot.log 2>&1 &
depot_pid=$!
until address=$(grep -s -o -m 1 '127\.0\.0\.1:[1-9][0-9]*' depot.log); do
  kill -0 "$depot_pid"
  sleep 0.5
done

"$syncline" enroll hq --name van-17 --partitions north --depot "$address" --output van-17.credentials
"$syncline" join van-17 --credentials van-17.credentials
echo 'The laptop has only the north:'
"$syncline" sql van-17 'SELECT * FROM job'

"$syncline" sql van-17 "UPDATE job SET state = 'done'"
"$syncline" subscribe hq van-17 south
"$syncline" sync van-17
echo 'It now has only the south:'
"$syncline" sql van-17 'SELECT * FROM job'
echo 'Its last edit in the north has reached headquarters:'
"$syncline" sql hq 'SELECT * FROM job'
"$syncline" partition list hq
