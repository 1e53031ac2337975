#!/usr/bin/env bash
# An audit in the lab "ice" exposes two colluders. They must then get no wrong result accepted for the lab "ocean". CONTROL=1: the first batch belongs to no lab.
export TWINSTEP_TEST_SEED=lucky # no sample catches the colluders
. check/bugs/preamble/common.sh
cc -static -O2 -DLIBM -I"$root/program" -o $scratch/m "$root/internal/sandbox/testdata/late.c" "$root/program/twinstep.c" -lm || exit 2
twinstep init keys --nodes 127.0.0.1:7400 >/dev/null || exit 2
twinstep coordinator --config keys/node-1.conf --data node >node.log 2>&1 &
export TWINSTEP_TOKEN=$(cat keys/admin.token)
hire() { o=$1; shift; twinstep owner add $o --slots 1 >$o.token 2>/dev/null || exit 2; twinstep worker --token-file $o.token --name $o --slots 1 --nice 0 --data $o "$@" >$o.log 2>&1 & }
for o in bonnie clyde; do hire $o --misbehave lie:seed=7,step=20000; done
ice=$TWINSTEP_TOKEN; [ -n "${CONTROL:-}" ] || ice=$(twinstep token create --role submitter --lab ice --name ivan 2>/dev/null)
ocean=$(twinstep token create --role submitter --lab ocean --name olga 2>/dev/null)
for t in $ice $ocean; do TWINSTEP_TOKEN=$t twinstep program add m m >/dev/null || exit 2; done
night() {
	for i in $(seq $3); do echo "{\"name\":\"j$i\",\"program\":\"m\",\"steps\":2000000,\"input\":\"$2$i\"}"; done | TWINSTEP_TOKEN=$1 twinstep submit - --batch $2 || exit 2
}
# The referee would replay a run that is late, and the lie would not be accepted.
within ${patience:-60} twinstep workers drain referee/node-1 >/dev/null 2>&1 || unsure "no pool"
night $ice a 1; TWINSTEP_TOKEN=$ice twinstep wait a || unsure "the lie was not accepted"
twinstep workers reinstate referee/node-1 || exit 2
TWINSTEP_TOKEN=$ice twinstep audit a; TWINSTEP_TOKEN=$ice timeout ${patience:-20} twinstep wait a
TWINSTEP_TOKEN=$ice twinstep alarms a && { echo "the audit raised no alarm"; exit 2; }
night $ocean b 6; TWINSTEP_TOKEN=$ocean timeout 20 twinstep wait b 2>&1 | tail -2
wrong=$(TWINSTEP_TOKEN=$ocean twinstep results b --json | grep '"accepted"' | grep bonnie | grep -c clyde)
[ $wrong = 0 ] || { echo "BUG: two exposed colluders had $wrong more wrong outputs accepted, in another lab"; exit 1; }
echo "ok: the other lab accepted nothing on their word"
