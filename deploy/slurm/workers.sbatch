#!/usr/bin/env bash
# Turns a Slurm allocation into twinstep workers, one on each node. They take no run
# that would outlast the allocation, and give it back after ten minutes without work.
#
#   sbatch --nodes 50 --time 8:00:00 workers.sbatch TOKEN-FILE [FLAG...]
#
# The flags are those of `twinstep worker`, and replace the ones below. The nodes need
# twinstep on the PATH and must be able to read the token's file.
#
# A worker has its node's name, so a node that was convicted on one night is still
# convicted on the next. If you take only parts of nodes, two workers could get the same
# name: pass --name= to give each a unique one.
#
# The nodes get only the variables that are listed here, since your shell may hold an
# operator's token. To pass others, give sbatch an --export with your own list.
#SBATCH --export=PATH,LD_LIBRARY_PATH,TMPDIR,TZ,HTTPS_PROXY,https_proxy,NO_PROXY,no_proxy
#SBATCH --job-name=twinstep
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
set -euo pipefail
unset TWINSTEP_TOKEN # a site's SBATCH_EXPORT overrules the list above

[ -r "${1-}" ] || { echo "usage: sbatch [OPTION...] workers.sbatch TOKEN-FILE [FLAG...]" >&2; exit 2; }

# work END TOKEN-FILE [FLAG...] runs on each node. END is in seconds since 1970.
work() {
	local end=$1 token=$2 limit=0 status=0 told=0 data
	local memory_mb=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_ON_NODE))}
	shift 2
	((memory_mb > 0)) || memory_mb=$(sinfo --noheader --Node --nodes "$SLURMD_NODENAME" --format %m | head -n 1) # it has the whole node
	data=$(mktemp -d -t twinstep.XXXXXX) || return
	# Slurm signals the worker too. This shell stays to clean up after it.
	trap told=1 TERM
	for _ in 1 2 3; do # a worker that has crashed resumes its runs
		if [[ $end =~ ^[0-9]+$ ]]; then # otherwise the allocation has no limit
			limit=$((end - $(date +%s) - 10))
			((limit > 0)) || break
		fi
		twinstep worker --token-file "$token" --data "$data" --name "$SLURMD_NODENAME" --nice 0 \
			--slots "$SLURM_CPUS_ON_NODE" --memory "${memory_mb}MiB" --time-limit "${limit}s" --idle-exit 10m "$@"
		status=$?
		((status > 128 && !told)) || break
	done
	rm -r "$data"
	return "$status"
}
export -f work

# One job of an array has the array's own ID, for which squeue lists them all.
job=${SLURM_ARRAY_JOB_ID:+${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID}
end=$(SLURM_TIME_FORMAT=%s squeue --noheader --job "${job:-$SLURM_JOB_ID}" --format %e)
# A worker that ends, or a node that fails, must not take the others with it.
exec srun --ntasks-per-node=1 --cpu-bind=none --export=ALL --label --no-kill --kill-on-bad-exit=0 --wait=0 bash -c 'work "$@"' work "$end" "$@"
