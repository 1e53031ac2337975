# A trial by somebody who had only the README

Somebody who had never seen twinstep was given the README and a binary, as they were at about b47074f, and played a climate scientist. The model was 30 lines of
Fortran: it reads a namelist, prints a line each model day, writes a restart file, and takes about 15 s. One of the eight members blows up.
The cluster had one coordinator, one registered worker and one invited volunteer, all on the same four cores.

These worked at the first try: setting up the cluster, joining by invitation, the ensemble, learning why a member failed, saving its files,
and the volunteer's `status`, `pause` and `resume`. The newcomer had to open the documents once, to continue from restart files.

## Stumbles that were fixed

| typed | expected | seen | what was done |
| --- | --- | --- | --- |
| `exec` with `--file 'input.nml=members/{1,2,3,4,5,7,8}.nml'`, and the same list in `--file restart.bin=...` | 7 jobs | **49 jobs**, each namelist with each restart file. The number came only once they were submitted. | A pattern in `--file` that is spelled like an earlier one takes the same value. `exec` says the number of jobs first. |
| a search of the README for the next night | an example | None. `docs/files.md` has `sweep --after`, but `sweep` does not expand a pattern in `--file`, so members lose their namelists. | The README shows both nights with `exec`. |
| `verify --file 4.nml --output result.txt`, with the result of member 3 | a refusal | **"Verified" for each file.** Only the job numbers inside the lines differed. | `verify` exits 1, and says whose input it is. |
| `logs BATCH 1 --follow` | a line each model day | Nothing until the job had ended. The advice was for C and Python only. | The message and the README name `--env GFORTRAN_UNBUFFERED_PRECONNECTED=y`. |
| `receipt` and `verify`, for a batch with a failed member | status 0, since the named files were right | Status 3, with a clear reason. | The README says so, and shows the receipt of one job. |
| `status`, during the trial of `exec` | a sign of the ensemble | "There are no batches yet", and a pointer to `submit`. | It says that `exec` makes one after its trial. |
| `logs` of a queued job | a reason | "No worker is running it just now." | It adds that the job may be waiting for a run. |
| `logs --help` | | "each on ours" could not be understood. | Removed. |

Two choices were made. Patterns in arguments still give every combination, because `./model '{1..10}' '{1..10}'` is a usual way to write a grid.
And gfortran's variable is not set for every job, because a program that [flushes every line](strangers-programs.md) can be much slower in the jail.

## Stumbles that were left

- `workers` shows a paused volunteer as `active`, while `status` says "only one party has a worker that may run it". The operator cannot see that the cause is a pause.
- `exec` took about 80 s to submit a model of 15 s, because it first tries the model in the jail and outside.
- A restart file that is missing, as that of the failed member is, is reported only after the trial, as a bare `stat runs/6/restart.bin: no such file or directory`.
- A second night made with `exec` uploads the restart files again, and does not inherit an alarm on the first night. Only `sweep --after` does that.
- The time left stayed near 30 s while a batch went from 27% to 74%. Eight slots were sharing four cores.
- A member that blew up is called `unresolved`, and "failed at step 102" counts twinstep's steps. It failed on model day 10.
- `exec --help` gives 256 MiB as the default of `--memory-mib` and `--disk-mib`, but the trial chose 64 MiB. `program` lists both nights' programs under one name.

## The second pass

The path was repeated once on a new cluster, with the fixes. The log showed each day while the job ran. The second night had 7 jobs, and each began on day 40.
The restart file of member 3 was the same, byte for byte, as after two runs without twinstep. The reviewer's check passed with the right namelist, and failed with another member's.
