# An attack on `exec` and the jail

An independent check, which wrote none of the code, used the real programs as a lab would. It had one node and two workers on loopback, and a user who is not root, with a home
and the variables of an ordinary login. It compared members after the first with native runs, since only the first is compared by `exec` itself, and it gave the same commands to f12b5150.
It began at 0e8fb004 and followed main. The machine had two to five times as much work as cores, so times show only that nothing became several times slower.

A finding is called mended only if its script was run again, on e879d93a or cdaa605a. The attack on paper had foreseen the first four of section 1.

## 1. Variables, identity and the comparison

Held:

- A later member that copies its environment, or only lists its names, fails. One that reads `TEMP=288` or `LC_TOKEN` fails too.
- Later members in C had the native user, IDs, German number format, time zone, another zone that they set themselves, and number of cores. A Go model had the native user, home, zone and cores.
- A later member that asks about an unsent file in the home by `stat`, `access` or a glob is never told that it is missing. Known places of keys are refused, also when the folder is the home.
- A long run with a forgotten variable exits 1. So does its repeat, and a repeat after Ctrl-C or after `--jail-only`. `program add` fails too.
- A time in the same line, file or binary record does not hide a wrong number beside it.
- A write to the home, the folder above, scratch, `/tmp`, `/var/tmp` or through a link is refused, also if only a later member makes it.
- LAMMPS wrote the native dump for member 3. cdo, Fortran with OpenMP, a virtual environment in the home, SciPy, pandas, xarray and netCDF4 ran with no new flag.
- Models in Perl and Go, a data file in the home and a directory left in `/tmp` are refused before anything is sent. The flag in each message made the command work.
- GROMACS ran with `-nt 1` and `--may-differ` for its logs and checkpoint. With its default threads `exec` exits 1 and "cannot tell why", as f12b5150 does on the same input.
- NumPy's `solve` differed from the native run in its last digit, with the warning about OpenBLAS.

Broke:

| what happened | state |
| --- | --- |
| With `--clean-env` and a forgotten `DRAG=2.5`, a model that adds a random number gave 1000.9 for 2500.3, and exited 0. So did one whose output has a time in its name. | Mended for a model that asks for the variable by name. One that copies its environment now runs in the jail with the lab's variables too, and is refused. |
| A key below an `XDG_CONFIG_HOME` outside the home was sent. | mended |
| A file in `~/.config` was sent if that directory was a link to scratch, or if the folder was the home. | mended |
| `LD_WINDOW=50` was taken for the loader's, and a later member used its default. | Mended. **Open** for `COLUMNS`, `LINES`, `MAIL` and prefixes such as `CUDA_`, which are unset with no trap. |
| A long model that names its own folder by a whole path was told to give `--unconfined`. That ran it twice on the lab's real files, moved its restart file two days on, and exited 0. f12b5150 had run it with no harm. | Mended: the advice is `--jail-only`. Such a model is not compared. |
| A result in `~/.config` was lost with no warning. | Mended. One in `~/.cache` still is. |
| After a run with `--clean-env`, the lab sets `DRAG=2.5` and repeats the command. It keeps the output for 1.0 and exits 0, though the comparison stops the same command with a new `--out`. | Mended: it compares again. |
| With `ulimit -s unlimited` and `OMP_STACKSIZE` set, a Fortran model got the lab's threads but not their stack. It was told to set a variable that it had set. f12b5150 had run it on one thread. | Mended: the message gives the flag, which works. |
| For one lock file the advice is `--may-lose /tmp`, which covers all else that is written there. | open |
| In a later member `getgrnam` finds no other group, the shell is `/bin/sh`, and the umask is 022, whatever the lab has. | open |

## 2. Repeats, `verify --inputs` and `sweep --after`

A C model asked one question in its second member. Then the lab changed something, repeated the command, and ran that member natively. Forty cases had a file, link or directory appear
under `open`, `O_APPEND`, `O_EXCL`, `mkdir`, `rmdir`, `unlink`, `rename`, `readlink` and globs, also through links, `..`, `/proc/self/cwd`, the home and `/tmp`, or changed a mode, a time or contents alone.
One kept a stale output. A file that appeared after Ctrl-C, while the jobs ran, made them run again.

`verify --inputs` passed none of 23 folders in which the lab had removed, hidden, added, replaced or linked something that the job asked about. `sweep --after` let `--file` and `--as-file` win for a file, a file in
an inherited directory, a directory, and each in the place of the other.

Programs that f12b5150 had added gave the same outputs after an upgrade, also ones that write in their made-up home or read the real one. Its `exec` folders could be repeated, and given to a later night.

| what happened | state |
| --- | --- |
| `verify --inputs` refused the very folder in which a job had run, if the job listed a directory with a file that it did not read. Every Python script beside a README does. | mended |
| A repeat with another number of cores ran every member again, and did not say why. | Mended: it stops, and `--keep-session` carries on. |
| A file that a job only overwrites became a directory. The repeat kept the output, though the model now fails natively. | open |
| Receipts have the values of `--env`. The memo has the names of the folder's unsent files, and goes to workers with `--file in=runs`. The attack on paper had warned of both, and f12b5150 does the same. | open |

## 3. Guessed files

With `--env 'ID={1..3}'` and a model that opens `p$ID`, `exec` stopped, and the `--file` that it printed gave each member its own file. With a directory as each member's argument, only the namesake of the file that the
trial had read was sent. If that is a link, its target is sent, also from the home, and the list of files shows that. Nothing broke.

Patterns in `--env` and `--input` made the expected members, also for `TZ` and `OMP_NUM_THREADS`. JSON was left alone. A value such as `OMP_PLACES={0,1},{2,3}` now makes four jobs, and needs `--literal`.

## 4. Clocks

Sixty members, half of them submitted again after a cure, began in sixty different seconds, all after the submission. No inherited file was in a job's future.

| what happened | state |
| --- | --- |
| One input that was dated 30 days ahead moved every job's date by 30 days. The trial's clock was not moved, so the comparison passed, and `exec` exited 0. | mended |

## 7. The kernel, `/proc` and mappings

Twenty-four later members used private mappings, and the links of `/proc` after `chdir`, `rename` and `unlink`. Eight failed with a reason, twelve gave the native answer, and four did not.

| what happened | state |
| --- | --- |
| A store through a shared mapping is not seen in a private mapping of the same file, whether that is writable or not. Linux shows it. The job exits 0. This made two of the four. | open |
| `O_NOFOLLOW` opens `/proc/self/cwd`, where Linux refuses. | open |

The fourth was a session ID, which the check's own namespace explains. In other runs, `os.makedirs("/dev/shm", exist_ok=True)` raised an error about `/dev`, and every directory had a link count of 1.

## Not tried

A real batch system, a home on NFS, a machine with no Landlock, a lying worker, and ensembles of over sixty members. A run counted as long by a `--trial-time` of a second or less, not by lasting hours.
