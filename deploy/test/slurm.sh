#!/usr/bin/env bash
# Runs a batch on workers that a real Slurm starts, on loopback, and cancels one of them
# in mid-run. Then it rents a trusted worker for a second batch.
# It needs root, and Debian's slurmctld, slurmd, slurm-client, munge and jq.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"

mkdir -m 755 munge state tmp
mungekey --create --keyfile munge/key
munged --foreground --force --key-file "$work/munge/key" --socket "$work/munge/socket" \
	--pid-file "$work/munge/pid" --seed-file "$work/munge/seed" 2>munge.log &

export SLURM_CONF=$work/slurm.conf TMPDIR=$work/tmp
cat >"$SLURM_CONF" <<END
ClusterName=test
SlurmctldHost=$(hostname -s)(127.0.0.1)
SlurmctldPort=$((port + 20))
SlurmUser=root
AuthInfo=socket=$work/munge/socket
StateSaveLocation=$work/state
SlurmctldPidFile=$work/slurmctld.pid
SlurmdPidFile=$work/%n.pid
SlurmdSpoolDir=$work/spool-%n
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0
ReturnToService=2
KillWait=10
NodeName=n[1-4] NodeHostname=$(hostname -s) NodeAddr=127.0.0.1 Port=[$((port + 21))-$((port + 24))] CPUs=1 RealMemory=2000
PartitionName=all Nodes=n[1-4] Default=YES
END
eventually test -S munge/socket
slurmctld -D 2>slurmctld.log &
for node in n1 n2 n3 n4; do slurmd -D -N $node 2>$node.log & done

queue_is_empty() { [ -z "$(squeue --noheader)" ]; }
before_exit() { timeout 10 scancel --user root && for _ in {1..50}; do queue_is_empty || sleep 0.2; done; }
nodes_are_idle() { [ "$(sinfo --noheader --states idle --format %D)" = 4 ]; }
eventually nodes_are_idle

start_cluster
for owner in north south; do twinstep owner add $owner --slots 32 >$owner.token; done
allocate() { sbatch --parsable --output "job-%j.log" --time 10 "$1" "$repository/deploy/slurm/workers.sbatch" "${@:2}"; }
north=$(allocate --nodelist=n1,n2 north.token --idle-exit 10s)
south=$(allocate --nodelist=n3 south.token --idle-exit 10s)
# This one is so slow that it is sure to be in mid-run when it is cancelled.
doomed=$(allocate --nodelist=n4 south.token --misbehave slow:factor=200 --grace 2s)
eventually holds 'map(select(.state == "active" and .slots == 1)) | length == 4' twinstep workers

# This shell has exported the operator's token. No process of a job may have it, not even the one that runs the script.
mapfile -t of_jobs < <(grep -lzx "SLURM_JOB_ID=$north" /proc/[0-9]*/environ 2>/dev/null)
((${#of_jobs[@]} >= 3)) || fail "the processes of job $north were not found"
! grep -qsF "$TWINSTEP_TOKEN" "${of_jobs[@]}" || fail "the operator's token has reached the nodes"

twinstep sweep ocean 'nx=16 ny=16 seed={1..24} wind=100' --steps 200000 >night.jsonl
twinstep submit night.jsonl --batch night
eventually holds 'any(.name == "n4" and .running > 0)' twinstep workers
sleep 1
scancel "$doomed"

# The node's own pool is drained, so these replays can end only on a worker that trusted.sh rents.
# That worker must stay idle for long enough to be drained, even on a busy machine.
twinstep workers drain referee/node-1
(umask 077 && twinstep owner add replayers --slots 0 >replayers.token)
TRUSTED_WITHIN=1 TRUSTED_MAX_NODES=2 TRUSTED_EVERY=1 TRUSTED_LINGER=1 \
	"$repository/deploy/slurm/trusted.sh" replayers replayers.token --nodelist=n4 --output 'trusted-%j.log' -- --idle-exit 10s >trusted.log 2>&1 &
twinstep sweep ocean 'nx=16 ny=16 seed={31..35} wind=100' --steps 200000 >replayed.jsonl
twinstep submit replayed.jsonl --batch replayed --trusted-share 1
check_outputs replayed replayed.jsonl
check_outputs night night.jsonl
holds 'any(.name == "n4" and .state != "active" and .vouched == 0)' twinstep workers || fail "n4 was not cancelled in mid-run"
grep -q 'the worker stops.*told to stop' "job-$doomed.log" || fail "n4 was not given its grace"

# The others give their nodes back by themselves.
eventually queue_is_empty
for job in "$north" "$south"; do
	scontrol show job "$job" | grep -q JobState=COMPLETED || fail "job $job did not end well"
	grep -q 'no work for its idle time' "job-$job.log" || fail "job $job did not end for want of work"
	grep -Eq 'time_limit=9m' "job-$job.log" || fail "job $job did not know its time limit"
done
north_is_gone() { twinstep workers remove --owner north && holds 'all(.owner != "north")' twinstep workers; }
eventually north_is_gone
grep -q 'replayers/trusted-.* is drained' trusted.log || fail "the trusted worker was not ended"
eventually holds 'all(.owner != "replayers")' twinstep workers
[ -z "$(ls tmp)" ] || fail "the workers left files behind: $(ls tmp)"
