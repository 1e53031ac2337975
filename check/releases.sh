#!/bin/bash
# Builds into FOLDER what it lacks of: each release, one older build that was never released, and the S3 server.
# It needs Go, and a clone with the project's history.
set -euo pipefail
dir=$(realpath -m "${1:?usage: releases.sh FOLDER}")
cd "$(dirname "$(realpath "$0")")/.."
mkdir -p "$dir"
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
for commit in 50c21cc 7d183a9 f12b5150 759394f8 93e004dd 88c8937c 810e1c4c; do
	[ ! -x "$dir/twinstep-$commit" ] || continue
	git archive --prefix "$commit/" "$commit" | tar -x -C "$source"
	go build -C "$source/$commit" -o "$dir/twinstep-$commit" ./cmd/twinstep
done
[ -x "$dir/versitygw" ] || GOBIN=$dir go install github.com/versity/versitygw/cmd/versitygw@v1.8.0
