#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/../cluster.bash"
# Jobs go on from last night's outputs, and a faulty machine is convicted on one. Its owner reads the evidence with its join token.
# With CONTROL=1 the jobs do not go on from last night.
. "$here/common.bash"
lab program add model model --function advance --jail-only --memory-mib 16 --disk-mib 2 || unsure "$(cat "$said")"
night() { for i in $(seq 12); do echo "{\"name\":\"leak-at-well-$i\",\"program\":\"model\",\"args\":[\"$i\"]${1:+,\"files\":[{\"output_of\":\"$1/leak-at-well-$i\"\}]}}"; done >night.jsonl; }
night; lab submit night.jsonl --batch client-acme --wait || unsure "$(cat "$said")"
hire eve lie:seed=7,step=5; own() { TWINSTEP_TOKEN=$(cat "$scratch/eve.token") ts "$@"; }
after=client-acme; [ -z "$control" ] || after=
night $after
for try in 1 2 3 4 5; do
	lab submit night.jsonl --batch tue$try --wait
	id=$(own verdicts --json 2>/dev/null | jq -r .id | head -1); [ -z "$id" ] || break
done
[ -n "$id" ] && own evidence "$id" >evidence 2>"$said" || unsure "no evidence: $(cat "$said")"
sed -n '/BEGIN SIGNED ANSWER/,/END SIGNED ANSWER/{/^-----/!p}' evidence | base64 -d >record; cat record >>evidence
names=$(grep -ao 'ocean:client-acme/leak-at-well-[0-9]*' evidence | head -1)
[ -z "$names" ] || bad "the owner's evidence names the lab's batch and job: $names"
! grep -qa 'client-acme\|leak-at-well' evidence && ! at_workers client-acme || bad "the evidence or a worker's directory has the name of a batch or a job"
good "neither the evidence nor a worker's directory names a batch or a job"
