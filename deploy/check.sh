#!/usr/bin/env bash
# Checks what is in deploy/. It needs promtool, systemd-analyze and shellcheck.
set -euo pipefail
cd "$(dirname "$0")"

shellcheck --external-sources --source-path=SCRIPTDIR ./*.sh test/*.sh slurm/*.sh slurm/*.sbatch ../proto/*.sh
promtool check config --syntax-only prometheus/prometheus.yml
promtool test rules prometheus/alerts_test.yml

units=$(mktemp -d)
trap 'rm -r "$units"' EXIT
for unit in systemd/*; do sed 's|/usr/local/bin/twinstep|/bin/true|' "$unit" >"$units/${unit#*/}"; done
# It only warns of a misspelt setting.
complaints=$(systemd-analyze verify "$units"/* 2>&1 || echo "systemd-analyze failed")
[ -z "$complaints" ] || { echo "$complaints"; exit 1; }
