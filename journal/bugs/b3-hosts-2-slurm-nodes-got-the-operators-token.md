# Slurm's nodes got the operator's token

Ids: b3-hosts-2
State: fixed
Found by: a reading of `workers.sbatch`

## How it showed

With `TWINSTEP_TOKEN` exported, as the README has it, the environment of every process of the job held that token. We saw it on a real Slurm.

## Cause

`sbatch` passes on the whole environment by default. Only `trusted.sh` took the token out.

## Fix

The script names the variables that it needs in `#SBATCH --export`, so the token never leaves the login node. It also unsets it, for a site whose `SBATCH_EXPORT` overrules that line.

## Test

`deploy/test/slurm.sh` reads the environment of each process of a job. It failed before.

## Cost

A worker gets no other variable unless `sbatch` is given another `--export`.

## What else was tried or weighed

To unset it in the script alone leaves it with the controller and the first node. By Slurm's manual, `--export=ALL,TWINSTEP_TOKEN=` does not help: the caller's value wins.
