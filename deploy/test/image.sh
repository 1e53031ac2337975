#!/usr/bin/env bash
# Builds the image from a release, and runs a jailed program on a coordinator and two workers in it,
# with the arguments that the Kubernetes manifests give them. They run as the image's user,
# with no capability and the default seccomp profile, in a chroot. No cgroup bounds them.
# It needs root, and Debian's buildah, python3-yaml, ca-certificates, make, gcc and jq.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"

buildah() { command buildah --root "$work/images" --runroot "$work/run" --storage-driver vfs "$@"; }
export BUILDAH_ISOLATION=chroot

"$repository/deploy/release.sh" dist "linux/$(go env GOARCH)" >/dev/null
tar -xzf dist/*.tar.gz --strip-components 1
grep -q hashicorp/raft THIRD-PARTY-NOTICES || fail "the release lacks its notices"
[ -f docs/getting-started.md ] || fail "the release lacks its manual"
mkdir context
cp /etc/ssl/certs/ca-certificates.crt LICENSE THIRD-PARTY-NOTICES twinstep context
buildah build --quiet --file Containerfile --tag twinstep context >/dev/null

# pod NAME MANIFEST SECRET runs a manifest's container, with that file as its secret.
pod() {
	local args
	# shellcheck disable=SC2016 # it is Kubernetes that expands $(NODE)
	mapfile -t args < <(/usr/bin/python3 -c '
import sys, yaml
*_, workload = yaml.safe_load_all(open(sys.argv[1]))
for arg in workload["spec"]["template"]["spec"]["containers"][0]["args"]:
    print(arg.replace("$(NODE)", "1"))' "kubernetes/$2")
	install -d -g 65532 -m 770 "$1/data" "$1/secret"
	install -g 65532 -m 440 "$3" "$1/secret"
	buildah from --quiet --name "$1" twinstep >/dev/null
	buildah run --cap-drop all \
		--volume "$work/$1/data:/data" --volume "$work/$1/secret:/etc/twinstep:ro" "$1" -- twinstep "${args[@]}" 2>"$1.log" &
}

twinstep init keys --nodes "127.0.0.1:$port" >/dev/null
TWINSTEP_TOKEN=$(cat keys/admin.token)
export TWINSTEP_TOKEN
pod coordinator coordinators.yaml keys/node-1.conf
for owner in north south; do
	twinstep owner add $owner --slots 32 >join.token
	pod $owner workers.yaml join.token
done

# The example in C runs in the jail, and gives the same bytes as the built-in model.
make --silent -C "$repository/examples" BUILD="$work" "$work/ocean"
twinstep program add jailed ./ocean
twinstep sweep ocean 'nx=16 ny=16 seed={1..8} wind=100' --steps 20000 >night.jsonl
jq --compact-output '.program = "jailed"' night.jsonl >jailed.jsonl
twinstep submit jailed.jsonl --batch night
check_outputs night night.jsonl

# A lab's image has two layers and variables of its own, and its job gives what its container does.
cc -w -static -o context/tides -xc - <<'END'
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **arg) { printf("%s %d\n", getenv(arg[1]) ?: "unset", !!fopen("/usr/share/doc/twinstep/LICENSE", "r")); }
END
printf 'FROM twinstep\nCOPY tides /opt/lab/\nENV PATH=/opt/lab TIDE=neap FEED=https://lab:hunter2-of-the-image@example.org/\n' >context/Labfile
buildah build --quiet --file context/Labfile --tag lab context >/dev/null
buildah push --quiet lab "oci-archive:$work/lab.tar"
mkdir lab
in_image() { (cd lab && XDG_CACHE_HOME=$work/.cache twinstep exec --jail-only --image ../lab.tar --out "$1" -- tides "$1" </dev/null); }
in_image TIDE
[ "$(cat lab/TIDE/job/stdout)" = "neap 1" ] || fail "a job lacks its image's variable or file"
buildah run "$(buildah from --quiet lab)" -- tides TIDE | cmp - lab/TIDE/job/stdout
if in_image FEED || grep -rq hunter2-of-the-image coordinator north south; then fail "the password in an image's variable was not withheld"; fi
