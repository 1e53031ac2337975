#!/bin/bash
# Installs the last commit outside the checkout, and has each installation run the README's first ensemble.
#
#   installed.sh FOLDER [archive|clone|module]...
#
# `archive` is the release's archive, `clone` a clone of this repository's URL, and `module` a `go install` that fetches from that URL.
# Call it as root, since each gets a network and process ids of its own. It exits 0 if every output is that of a bare run.
set -euo pipefail
if [ $# -lt 1 ] || [ "$(id -u)" != 0 ]; then sed -n '2,7s/^# \?//p' "$0" >&2 && exit 2; fi
project=$(realpath "$(dirname "$0")/..") dir=$(realpath -m "$1")
shift
[ $# -ge 1 ] || set -- archive clone module
commit=$(git -C "$project" rev-parse HEAD) module=$(cd "$project" && go list -m)
mkdir "$dir"
git clone -q "file://$project" "$dir/source"
git -C "$dir/source" checkout -q -B checked "$commit"
typed=$(sed -n '/^## Run your first ensemble/,/^## /s/^    //p' "$dir/source/README.md")

for way; do
	here=$dir/$way commands=$(grep -v '^go ' <<<"$typed")
	case $way in
	archive)
		"$dir/source/deploy/release.sh" "$dir/dist" linux/amd64
		mkdir "$here" "$here/bin"
		tar -xzf "$dir/dist/twinstep-linux-amd64.tar.gz" -C "$here" --strip-components 1
		mv "$here/twinstep" "$here/bin"
		;;
	clone)
		git clone -q "file://$dir/source" "$here"
		commands=$typed
		;;
	module)
		# The module's cache is a new one, which takes every other module from the usual cache.
		GOPROXY=file://$(go env GOMODCACHE)/cache/download GOMODCACHE=$dir/modules GOFLAGS=-modcacherw GOPRIVATE=$module GOSUMDB=off GOBIN=$here/bin \
			GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$dir/source.insteadOf" GIT_CONFIG_VALUE_0="https://$module" \
			unshare --net go install -trimpath "$module/cmd/twinstep@$commit"
		mkdir "$here/examples" && cp -R "$dir/source/examples/first" "$here/examples"
		;;
	*) echo "no such way: $way" >&2 && exit 2 ;;
	esac
	[ -d "$here/examples/first" ] || { echo "$way: the README's example is not in it" && exit 1; }
	(cd "$here" && XDG_STATE_HOME=$here/state unshare --net --pid --mount-proc --kill-child bash -ec "ip link set lo up; $commands; twinstep version") </dev/null
	for member in $(seq 100); do
		cp -R "$dir/source/examples/first" "$dir/bare"
		(cd "$dir/bare" && ./model "$member" >stdout && cmp stdout "$here/examples/first/runs/$member/stdout" && cmp track.txt "$here/examples/first/runs/$member/track.txt")
		rm -r "$dir/bare"
	done
	echo "$way: all 100 outputs are those of a bare run"
done
