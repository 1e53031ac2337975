# Trusted workers are rented by a script, by the hours that are owed

## The problem

When a quarter of 1,000 workers vanished, 393 jobs queued for three trusted slots while 750 workers idled. Enough permanent slots for that hour would idle in all others.

## Options

By argument. The winner runs on a real Slurm in `deploy/test/slurm.sh`, where a batch can end only on a worker that it rents. It has not been tried on a large night.

| option | against |
| --- | --- |
| The leader calls Slurm. | The nodes would need each site's credentials and tools. |
| A token that makes a worker trusted | A leaked file would be enough to overrule every result, at any time. |
| **A script reads `status`, starts jobs, and trusts their workers** | It needs an operator's token on a login node. |

Each job's worker has a random name, which is kept in the job's comment. So the script has no state to lose, and trusts only the workers of its own live jobs.
Their owner has no weight, so they get no work before they are trusted. A spare worker is drained, and not cancelled: a lost replay would be owed again.

## What a plain division gets wrong

- One run of four hours asks for 16 slots, and can use one. So nothing is added while a rented slot is idle.
- Something is nearly always owed. The quotient is rounded down, unless the debt has stood still since the last look, as it does when the nodes cannot run the program.
- `sbatch` hands the whole environment to the job, the operator's token included. The script removes it.
