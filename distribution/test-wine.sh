#!/usr/bin/env bash
# Tests the Windows launcher under Wine with a path and an argument that are not ASCII.
# Usage: test-wine.sh INSTALLATION_DIRECTORY WINDOWS_JDK_DIRECTORY
set -euo pipefail
installation=$(realpath "$1")
jdk=$(realpath "$2")
WINEPREFIX=$(mktemp -d)
trap 'wineserver --wait; rm -rf "$WINEPREFIX"' EXIT
export WINEPREFIX WINEDEBUG=-all WINEDLLOVERRIDES='mscoree=;mshtml=' LC_ALL=C.UTF-8 JAVA_HOME="Z:${jdk//\//\\}"
# BoringSSL aborts under Wine 8.
export JAVA_OPTS=-Dio.netty.handler.ssl.noOpenSsl=true
wineboot --init
wine winecfg -v win10
cd "$WINEPREFIX/drive_c"

text='Łódź 東京'
exit_code=0
for name in Jose José; do
  cp -r "$installation" "$name"
  chmod -R u+w "$name"
  rm -rf "$name/cache" hq hq.backup
  wine cmd /c "C:\\$name\\bin\\syncline.cmd" init hq >/dev/null &&
    wine cmd /c "C:\\$name\\bin\\syncline.cmd" sql hq "CREATE TABLE local_city AS SELECT '$text'" &&
    wine cmd /c "C:\\$name\\bin\\syncline.cmd" backup hq hq.backup &&
    stored_text=$(sqlite3 hq/data.db 'SELECT * FROM local_city') || stored_text=
  echo "The installation in C:\\$name stored '$stored_text', expected '$text'"
  [ "$stored_text" = "$text" ] || exit_code=1
done </dev/null
exit $exit_code
