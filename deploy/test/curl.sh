#!/usr/bin/env bash
# Runs the commands in docs/api.md against a cluster. It needs Debian's curl and jq.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"

start_cluster
start_workers
sed -n 's/^    //p' "$repository/docs/api.md" >page.sh
NODE=127.0.0.1:$port timeout 120 bash -euo pipefail page.sh >page.log 2>&1
for text in 'm1: OK' '"code":"not_found"' 'SERVING'; do grep -q "$text" page.log || fail "the page's commands did not print $text"; done
