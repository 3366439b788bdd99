#!/usr/bin/env bash
# Upgrades a fleet that an earlier release wrote, one site at a time, and checks that it converges.
# Release 0.5.0 must keep syncing meanwhile. Earlier ones must be refused, and keep their edits.
# Usage: test-upgrade.sh PREVIOUS_LAUNCHER CURRENT_LAUNCHER [FIRST_PORT]
set -euo pipefail
old=$(realpath "$1")
new=$(realpath "$2")
first_port=${3:-$((10000 + $$ % 7000 * 3))} # Concurrent runs get different ports, below the ephemeral range.
declare -A ports=([hq]=$first_port [north]=$((first_port + 1)) [south]=$((first_port + 2)))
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

query_site() {
  sqlite3 -cmd '.timeout 60000' "$1/data.db" "$2"
}

get_control_version() {
  sqlite3 -cmd '.timeout 60000' "$1/control.db" 'PRAGMA user_version'
}

get_feature_level() {
  "$new" fleet "$1" --json | grep -Eo -m 1 '"feature_level" *: *[0-9]+'
}

insert_row() {
  row_count=$((row_count + 1))
  query_site "$1" "INSERT INTO job(title, ${2:-euros}) VALUES ('$1 $row_count', ${3:-1.25})"
}

expect_failure() {
  local expected_text=$1 output
  shift
  if output=$("$@" 2>&1); then echo "unexpected success: $output" && exit 1; fi
  grep "$expected_text" <<<"$output" || { echo "unexpected failure: $output" && exit 1; }
}

publish_migration() {
  echo "$3" >"migrations/$2.sql"
  "$1" migrate hq migrations --yes
}

publish_transform() {
  publish_migration "$new" V4__cents \
    'ALTER TABLE job ADD cents INTEGER; UPDATE job SET cents = euros * 100; ALTER TABLE job DROP euros'
}

publish_key_change() {
  publish_migration "$new" V5__part_key 'CREATE TABLE new_part(code TEXT PRIMARY KEY);
    INSERT INTO new_part SELECT code FROM part; DROP TABLE part; ALTER TABLE new_part RENAME TO part'
}

# Leaves south and late on the previous release.
sync_mixed_fleet() {
  "$new" sync early
  for server in north hq; do
    upgrade_server $server
    for site in hq north south early late; do insert_row $site; done
    "$new" sync early --depot "127.0.0.1:${ports[$server]}"
    "$old" sync late --depot "127.0.0.1:${ports[$server]}"
    [ "$(query_site late "SELECT count(*) FROM job WHERE title = 'early $((row_count - 1))'")" = 1 ]
  done
  publish_transform
  for site in south late; do "$old" sync $site; done
  [ "$(query_site late 'SELECT DISTINCT cents FROM job')" = 125 ]
}

upgrade_fleet_at_level_5() {
  sync_mixed_fleet
  publish_key_change
  insert_row early
  for site in late south; do insert_row $site cents 125; done
  "$new" sync early --depot "127.0.0.1:${ports[south]}"
  for site in south late; do "$old" sync $site; done
  [ "$(query_site late 'SELECT * FROM part ORDER BY code' | xargs)" = 'P1 P2' ]
  upgrade_server south
}

upgrade_refused_fleet() {
  expect_failure 'syncs only with 0.5.0 or later' "$new" sync early
  for server in north hq south; do
    upgrade_server $server
    for site in hq north south early late; do insert_row $site; done
  done
  expect_failure 'upgrade Syncline on late' "$old" sync late
  publish_transform
  publish_key_change
}

mkdir migrations
echo 'CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT UNIQUE, euros REAL)' >migrations/V1__job.sql
echo "CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT); INSERT INTO part VALUES (1, 'P1'), (2, 'P2')" \
  >migrations/V2__part.sql
"$old" init hq
"$old" migrate hq migrations --yes
start_server "$old" hq
for site in north:depot south:depot early:device pinned:device late:device; do
  "$old" enroll hq --name "${site%:*}" --role "${site#*:}" --depot "127.0.0.1:${ports[hq]}" --output credentials
  "$old" join "${site%:*}" --credentials credentials
  rm credentials
done
start_server "$old" north
start_server "$old" south
"$old" pin pinned 2
publish_migration "$old" V3__note 'ALTER TABLE job ADD note TEXT'
for site in hq north south early pinned late; do insert_row $site; done
query_site hq "UPDATE job SET note = 'held' WHERE title = 'hq 1'"
for site in hq early pinned; do "$old" sync $site; done
[ "$(query_site pinned 'SELECT quarantined_edit_count FROM syncline_status')" -gt 0 ]
for site in early pinned; do insert_row $site; done
"$new" init new-fleet
if [ "$(get_control_version north)" != "$(get_control_version new-fleet)" ]; then
  expect_failure 'while an earlier release uses it' "$new" status north
fi

case $("$old" --version) in
  *0.5.0) upgrade_fleet_at_level_5 ;;
  *) upgrade_refused_fleet ;;
esac

insert_row pinned
"$new" unpin pinned
for site in south north late pinned early; do "$new" sync $site; done
until [ "$(get_feature_level hq)" = "$(get_feature_level new-fleet)" ]; do ((SECONDS < 900)) || exit 1; done
for site in late pinned early hq north south; do
  "$new" sync $site
  [ "$(query_site $site 'SELECT count(*), max(note) FROM job WHERE cents = 125')" = "$row_count|held" ]
  [ "$(query_site $site 'SELECT * FROM part ORDER BY code' | xargs)" = 'P1 P2' ]
done
echo "Every site has all $row_count rows."
