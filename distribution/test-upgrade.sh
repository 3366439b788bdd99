#!/usr/bin/env bash
# Upgrades a fleet that the previous release wrote, one site at a time, and checks that it converges.
# Usage: test-upgrade.sh PREVIOUS_LAUNCHER CURRENT_LAUNCHER [FIRST_PORT]
set -euo pipefail
old=$(realpath "$1")
new=$(realpath "$2")
declare -A ports=([hq]=${3:-17400} [north]=$((${3:-17400} + 1)) [south]=$((${3:-17400} + 2)))
declare -A server_ids
directory=$(mktemp -d)
trap 'kill "${server_ids[@]}" || true; wait; rm -rf "$directory"' EXIT
cd "$directory"
row_count=0

start_server() {
  "$1" serve "$2" --listen "127.0.0.1:${ports[$2]}" >"$2.log" 2>&1 &
  server_ids[$2]=$!
  until grep -qs 'is listening' "$2.log"; do
    kill -0 "${server_ids[$2]}" || { cat "$2.log" && exit 1; }
    sleep 0.2
  done
}

upgrade_server() {
  kill "${server_ids[$1]}"
  wait "${server_ids[$1]}" || true
  rm "$1.log"
  start_server "$new" "$1"
}

insert_row() {
  row_count=$((row_count + 1))
  sqlite3 -cmd '.timeout 60000' "$1/data.db" "INSERT INTO job(title, euros) VALUES ('$1 $row_count', 1.25)"
}

expect_failure() {
  local expected_text=$1 output
  shift
  if output=$("$@" 2>&1); then echo "unexpected success: $output" && exit 1; fi
  grep "$expected_text" <<<"$output" || { echo "unexpected failure: $output" && exit 1; }
}

mkdir migrations
echo 'CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT UNIQUE, euros REAL)' >migrations/V1__job.sql
echo "CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT); INSERT INTO part VALUES (1, 'P1'), (2, 'P2')" \
  >migrations/V2__part.sql
"$old" init hq
"$old" migrate hq migrations --yes
start_server "$old" hq
for site in north:depot south:depot early:device late:device; do
  "$old" enroll hq --name "${site%:*}" --role "${site#*:}" --depot "127.0.0.1:${ports[hq]}" --output credentials
  "$old" join "${site%:*}" --credentials credentials
  rm credentials
done
start_server "$old" north
start_server "$old" south
for site in hq north south early late; do insert_row $site; done
"$old" sync early
insert_row early

expect_failure 'while an earlier release uses it' "$new" status north
expect_failure 'upgrade the depot' "$new" sync early
for server in north hq; do
  upgrade_server $server
  for site in hq north south early late; do insert_row $site; done
  "$new" sync early
done

echo 'ALTER TABLE job ADD cents INTEGER; UPDATE job SET cents = euros * 100; ALTER TABLE job DROP euros' \
  >migrations/V3__cents.sql
echo 'CREATE TABLE new_part(code TEXT PRIMARY KEY); INSERT INTO new_part SELECT code FROM part;
  DROP TABLE part; ALTER TABLE new_part RENAME TO part' >migrations/V4__part_key.sql
"$new" migrate hq migrations --yes
expect_failure 'its own edits were delivered' "$old" sync late
insert_row south
for site in late south; do
  [ "$(sqlite3 -cmd '.timeout 60000' $site/data.db 'SELECT schema_version, sum(id) FROM syncline_status, part')" = '2|3' ]
done
upgrade_server south
"$new" sync south
"$new" fleet hq
insert_row late
for site in late early hq north south; do
  "$new" sync $site
  [ "$(sqlite3 $site/data.db 'SELECT count(*) FROM job WHERE cents = 125')" = $row_count ]
  [ "$(sqlite3 $site/data.db 'SELECT * FROM part ORDER BY code' | xargs)" = 'P1 P2' ]
done
echo "Every site has all $row_count rows."
