# Jobs get the lab's session

## The problem

A job had a made-up user, locale, time zone and home, and one core. `exec` guessed whether that mattered, by searching the model's files for
names such as `HOME` or `_DRAG`. Its safety net was a comparison with a native run, but only for a run of under 30 s, and every real model is longer.
Five rounds of fixes to the home, and four to the variables, each left a case open. An independent check of f12b5150 then got these, all with exit 0:

| the lab had | the job used |
| --- | --- |
| `DRAG_COEFFICIENT=2.5`, and a long model that copies its environment | the default, 1.0 |
| `TZ=Europe/Oslo`, and a long model | UTC |
| several cores, and a random stream for each OpenMP thread | one stream. The native run was given one core too, so the two were "the same, byte for byte". |
| `out` as a link to a scratch folder | a copy of that folder, which went when the job ended |

## The rule

A job gets a fact, or fails by name. Where nobody can know the fact, the lab states it with a flag (d4ca3b80).

- **The session travels:** user, home path, locale, time zone, numbers of threads and of cores.
- **The home is an ordinary directory.** Its files travel only if they are named.
- **Another variable is withheld,** unless a fixed list says that it describes the machine. A trial that copies them all needs `--clean-env`.
- **A write that would be lost** needs `--may-lose`.
- **One member is always compared** with a native run, unless the lab gives `--jail-only`.

That deleted the searches for strings, the made-up locale, the second name of the folder, and the second run under another user's name.
The code did not shrink, since the long comparison and the refusals are new.

## Choices

**Threads.** Setting `OMP_NUM_THREADS` would miss `os.cpu_count()` and `hardware_concurrency()`, so the jail reports the lab's cores. Threads still take turns on one.
These are single runs of `program check` on a busy machine, with a stencil that has one parallel loop in each step:

| threads | memory limit | 4,000 steps of 512 x 512 | 100,000 steps of 64 x 64 |
| --- | --- | --- | --- |
| 1 | 64 MiB | 1.2 s | 0.52 s |
| 7 | 128 MiB | 1.2 s | 0.85 s |
| 32 | 592 MiB | 1.3 s | 2.5 s |

So the right answer costs memory, and time if the loops are tiny. `exec` says how to go back to one thread.
OpenBLAS is the exception. With 7 threads a small NumPy script needed a limit of 1,472 MiB, against 64 MiB with one. Its threads change only last digits, so it keeps one.
`OMP_STACKSIZE` stays at home for a like reason: sites set it high for everybody, and the jail counts all of each stack. A thread that overflows fails the job by name. ([Since changed.](large-stacks.md))

With real cores, a sum in OpenMP has other last digits in each native run, and a second run shows only some of the digits that can change.
So if a program with threads has a difference left, the whole comparison is repeated on one core. A dot product in NumPy passes in that way, with a warning.

**What the long comparison compares.** The plan was to compare the native run with the accepted output. We run the member in the jail here too, which costs one more core.
The search for a cause needs further local runs anyway, and it can now start before the batch ends. No worker's output takes part, so none can be blamed.
`exec` saves nothing until it ends, because outputs may replace its inputs, and the memo says whether it has passed.

**Which files of the home are named.** To require `--include` for each would refuse `../forcing` for every lab that works in its home.
So a name at the top of the home is open if the command has something there. In `.config`, `.cache` and `.local`, only one program's directory is.

**Programs of earlier releases** keep their made-up home, as a second name for the folder. A Python program that f12b5150 had captured gave the same files under the new jail,
but for one answer that had been the known bug. Our first, shorter form of that let such a job see one file in both places. Now a job that uses one name in both fails by name.

## What was wrong at first

Independent checks, on paper and on the program, found all but the first.

| first design | what went wrong | now |
| --- | --- | --- |
| Either run's failure ends the long comparison. | The native copy lacks the same late files as the jail, fails first, and ended `exec` before the cure. | The jail's failure comes first (dfb308eb). |
| The two runs start side by side. | Now and then one failed with "text file busy", since a new process held the copy of the executable open. | No process is started during that copy (8398026c). |
| `--clean-env` turns all watching off. | A model that read `DRAG` by name and added a random number passed with the default. | It waives only the copy (00e89c82). |
| Under `--clean-env`, the native run notices a forgotten variable. | Not if the model adds a random number to it. | A copier whose runs differ is run again in the jail, where chance is fixed: with the lab's variables, and with the same values under other names. With one such control, Perl's order of hashes was blamed on a variable, so there are two. |
| A job knows only what the trial asked of the home. | netCDF looks for `~/.ncrc` when it first opens a file, after the trial, and every job failed. | Jobs know which names the home lacks (8398026c). |
| Only the home's own path is private. | Files were sent from `XDG_CONFIG_HOME`, and through a `~/.config` that was a link. | Those are private too. |
| `SSH_*` and `LD_*` describe the machine. | `SSH` is also the height of the sea. | Their names are spelled out. |
| A failed native run advises `--unconfined`. | A model with whole paths then advanced the lab's real restart file twice. | It advises `--jail-only`. A run that changes a real file is not repeated. |

## What is left

- One member is compared. Another may use the host's name, or a variable of the machine's list such as `COLUMNS`.
- Numbers that depend on a seed from the clock or the system cannot be compared, nor can a file whose name has the time. To require `--may-differ` for those would
  stop nearly every model, since a timing looks just the same, and the flag would check nothing.
- Under `--clean-env`, a variable that the lab forgot is noticed only if the compared member uses it. A repeated `exec` compares again if those variables have changed.
- A model that writes in its own folder by a whole path cannot be compared. A mount namespace would mend that where users may make one.
- GROMACS with its default threads is refused, for a difference that no experiment explains. It counts the cores that it may not use too, so the repeat on one core does not help. It passes with one thread. The release before refused the same input.
- The native run can use the network.
