#!/usr/bin/env bash
here=$(dirname "$(realpath "$0")"); . "$here/common.bash"
# Three small allocations of ten minutes, as one job array. With CONTROL=1 they are three calls of sbatch.
slurm 3 1; cluster; owner north 3
if [ -n "${CONTROL:-}" ]; then for _ in 1 2 3; do allocate '--time 10' north.token; done; else allocate '--array 1-3 --time 10' north.token; fi >/dev/null
within 60 fleet 'map(select(.slots > 0)) | length == 3' || unsure "no workers: $(cat job-*)"
limits=$(grep -ho 'time_limit=.*' job-*.log | xargs)
[[ $limits = *none* ]] && bad "a worker does not know that its allocation ends: $limits"
good "$limits"
