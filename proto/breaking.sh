#!/usr/bin/env bash
# Fails if the public schema has changed in a way that could break a client built on the
# baseline. With --accept, it makes the schema as it is now the baseline.
set -euo pipefail
cd "$(dirname "$0")"
buf() { go tool -modfile=../tools/go.mod buf "$@" --path twinstep/v1; }

if [ "${1-}" = --accept ]; then
	buf build --exclude-source-info --output v1-baseline.binpb
elif ! buf breaking --against v1-baseline.binpb; then
	echo "If clients are meant to break, say so in CHANGELOG.md and run proto/breaking.sh --accept." >&2
	exit 1
fi
