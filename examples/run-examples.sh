#!/bin/sh
# Installs syncline-jdbc into the local Maven repository, builds the Java examples against it, and
# runs all examples as laptops of a temporary fleet. Fails unless they end with equal data.
set -eu

examples=$(CDPATH='' cd -- "$(dirname -- "$0")" && pwd)
syncline=$examples/../syncline
fleet=$(mktemp -d)
depot_pid=
trap '[ -z "$depot_pid" ] || { kill "$depot_pid"; wait "$depot_pid" || true; }; rm -rf "$fleet"' EXIT
trap 'exit 1' INT TERM

run_java_app() {
  java -jar "$examples/work-orders-java/target/work-orders.jar" "$fleet/java" "$@"
}

run_python_app() {
  python3 "$examples/work-orders-python/work_orders.py" "$fleet/python" "$@"
}

start_depot() {
  "$syncline" serve "$fleet/hq" --listen 127.0.0.1:0 >"$fleet/depot.log" 2>&1 &
  depot_pid=$!
  for _ in $(seq 120); do
    address=$(grep -o -m 1 '127\.0\.0\.1:[1-9][0-9]*' "$fleet/depot.log") && return
    sleep 0.5
  done
  cat "$fleet/depot.log" >&2
  exit 1
}

mvn -B -q -f "$examples/../pom.xml" -Dquick -Dmaven.test.skip=true -pl syncline-jdbc -am install
rm -rf "$examples"/work-orders-*/target # Maven would keep a jar with the previous build of the driver.
mvn -B -q -f "$examples/work-orders-java/pom.xml" package
mvn -B -q -f "$examples/work-orders-spring/pom.xml" package

"$syncline" init "$fleet/hq"
"$syncline" migrate "$fleet/hq" "$examples/migrations" --yes
start_depot
for name in java python spring; do
  "$syncline" enroll "$fleet/hq" --name "$name" --depot "$address" --output "$fleet/$name.credentials"
  "$syncline" join "$fleet/$name" --credentials "$fleet/$name.credentials"
done

pump=$(run_java_app add 'Replace pump')
run_java_app sync
"$syncline" sync "$fleet/python"

# Both laptops now work on the same order without a connection.
run_java_app log "$pump" 30
run_python_app log "$pump" 45
run_python_app close "$pump"
fan=$(run_python_app add 'Inspect fan')

run_java_app sync
"$syncline" sync "$fleet/python"
"$syncline" sync "$fleet/spring"
valve=$(java -jar "$examples/work-orders-spring/target/work-orders.jar" --site="$fleet/spring" 'Fit valve') ||
  { echo "$valve" >&2; exit 1; }
"$syncline" sync "$fleet/python"
run_java_app sync

expected=$(printf '%s\n' "$pump done 75 Replace pump" "$fan open 0 Inspect fan" \
  "$valve open 0 Fit valve" 'unsent edits: 0')
for actual in "$(run_java_app list)" "$(run_python_app list)"; do
  if [ "$actual" != "$expected" ]; then
    printf 'expected:\n%s\nactual:\n%s\n' "$expected" "$actual" >&2
    exit 1
  fi
done
printf '%s\nAll examples converged.\n' "$expected"
