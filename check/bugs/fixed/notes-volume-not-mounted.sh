#!/usr/bin/env bash
# A lone node keeps its notes on a volume of their own, and its configuration in what stands for a container. For one run the volume is not mounted,
# and a token is revoked. The node then runs with the volume again. Later the container is made again, for a restore.
set -u
. check/bugs/preamble/nodes.sh
init 1; mkdir n1-notes; cp -a keys image
boot() { start 1; within ${patience:-90} serving 1 || unsure "no cluster"; }
revoke() { ts token revoke "$(ts token | awk "/$1/"' { print $1 }')" || unsure "cannot revoke"; }
works() { TWINSTEP_TOKEN=$(cat thief.token) XDG_STATE_HOME=$(mktemp -d -p "$scratch") ts token >/dev/null 2>&1; }
boot; ts token create --name thief --role operator >thief.token && ts token create --name anna --role submitter >/dev/null || unsure "no token"
[ -n "${CONTROL:-}" ] || revoke anna # so the volume has a list already
works || unsure "the token never worked"
ts backup night.tar >/dev/null || unsure "no backup"
stop 1; mv n1-notes away
boot; revoke thief; works && unsure "not revoked"; stop 1; mv away n1-notes
boot; batch tue 10; sleep 2; stop 1; grep -H written keys/*.revoked n1-notes/*/*.{revoked,note} | tr -s ' '
export XDG_STATE_HOME=$scratch/another-user
rm -r n1 keys; mv image keys; ts restore night.tar --replace --data n1 >/dev/null || unsure "cannot restore"
boot; works && bug "the revoked token works again, though the node has run and written its note on that volume since"
fine "the token stays revoked"
