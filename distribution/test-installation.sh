#!/usr/bin/env bash
# Tests the archive that 'mvn package' built, as a user installs it.
set -euo pipefail
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
archive=$(ls -t "$(dirname "$0")"/../syncline-distribution/target/syncline-*.tar.gz | head -n 1)
tar -xzf "$archive" -C "$directory"
cd "$directory"
mv syncline-* first

# A backup loads the native zstd library, which has no fallback, unlike that of SQLite.
check_commands() {
  "$1/bin/syncline" backup hq hq.backup
  rm hq.backup
  [ "$("$1/bin/syncline" sql hq 'SELECT 1 + 1 AS sum' --json | tr -d ' \n')" = '[{"sum":2}]' ]
}

echo "The archive holds no test tools"
[ -z "$(find first/lib -name 'syncline-sim*')" ]

echo "A moved installation starts"
first/bin/syncline init hq
mv first moved
check_commands moved

echo "An installation starts after a power loss has truncated its cache"
truncate --size=100000 moved/cache/files/{classes.jsa,lib*}
check_commands moved

echo "A fleet converges in a locale with other digits"
JAVA_TOOL_OPTIONS='-Duser.language=ar -Duser.country=EG' moved/bin/syncline demo
