# The programs that a trial never reaches

**The problem.** A trial ends after 30 s, in the middle of the model. The `cdo` that follows is not sent, so every job fails at its end. The cure costs two more run times.

| option | outcome |
| --- | --- |
| Send all of `PATH` | Gigabytes, and the lab's own scripts. |
| End the model, tell the script that it succeeded, and let the trial go on | Our first design. An independent check broke it on paper: after `d=$(./setup); tar czf out.tgz /data/$d`, the trial reads all of `/data`, which no real run does. |
| Read each executable's list of libraries | It would be a second dynamic linker, and a job must also know each path at which the real one finds nothing. |
| **Parse the scripts, and start each command by itself with `--version`** | Chosen. |

Only installed commands are started, and such a run may make only libraries and world-readable installed files travel. Anything else ends it.

An independent check found our first bounds wrong both ways. A binary of the lab's own was sent though the script named it after `exit`. And we allowed only six files of `/etc`, so `cdo` stopped at `/etc/gnutls/config`, which a library reads as it is loaded.

We compared `strace` of `--version` with that of real work, on Debian 12. `gzip`, `sort`, `cp` and `ncatted` asked for no further path outside the folder. `cdo` and `date` also
asked for `/etc/localtime`, and `cdo` for settings in the home, whose names a job knows. `tar` and `ls` asked for the users, the groups and message catalogues. Those few are added by name.

A script of the lab's own that runs after the model is not sent, since it may hold a password and may lie on a branch that no run takes. The lab gets a warning
with the flag. Once it is included, it is started too, so that Python's modules travel.

A trial that stops before `mpirun` does not know the number of ranks, so a job gets one core. We do not take the number from the script's text, where it is often a variable or on a branch that no run takes.
The lab gets a warning with the flags, if a launcher travels and `--cores` was not given.
