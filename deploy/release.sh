#!/usr/bin/env bash
# Builds an archive for each platform, or for those named. It needs only Go and tar.
#
#   deploy/release.sh DIR [OS/ARCH...]
set -euo pipefail
[ $# -ge 1 ] || { echo "usage: $0 DIR [OS/ARCH...]" >&2; exit 2; }
mkdir -p "$1"
out=$(cd "$1" && pwd)
shift
[ $# -ge 1 ] || set -- {linux,darwin,windows}/{amd64,arm64}
cd "$(dirname "$0")/.."

stage=$(mktemp -d)
trap 'rm -r "$stage"' EXIT
for platform; do
	name=twinstep-${platform/\//-}
	export GOOS=${platform%/*} GOARCH=${platform#*/} CGO_ENABLED=0
	go build -buildvcs=auto -trimpath -ldflags=-s -o "$stage/$name/" ./cmd/twinstep
	deploy/notices.sh >"$stage/$name/THIRD-PARTY-NOTICES"
	cp -R LICENSE README.md CHANGELOG.md SECURITY.md docs "$stage/$name"
	mkdir -p "$stage/$name/examples/first"
	cp -R examples/first/{model,members.csv,wind.txt,winds} "$stage/$name/examples/first"
	[[ $platform != linux/* ]] || cp -R deploy/{join.sh,nginx,systemd,prometheus,slurm,kubernetes,Containerfile} "$stage/$name"
	tar -czf "$out/$name.tar.gz" -C "$stage" "$name"
	echo "$out/$name.tar.gz"
done
cd "$out"
{ sha256sum twinstep-*.tar.gz 2>/dev/null || shasum -a 256 twinstep-*.tar.gz; } >SHA256SUMS
