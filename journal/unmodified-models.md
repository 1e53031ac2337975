# Unmodified models

## The problem

Porting a real model to a step function went badly in the study before this work. miniWeather needed about 290 of its 895 lines changed, and lost its NetCDF output.
MITgcm ran only with 85 lines of linker tricks, at a ratio of 3.0. A variable that the port forgets can also get an honest worker blamed. We wanted to take the executable as it is.

## The whole process, or restart segments

There are two things that an unmodified model can offer as its state. One is its whole process, inside [the jail](jail.md). The other is its restart files: run it in
segments, each of which starts from the files of the last. We built the second in its simplest form, on the same jail (73b009e, removed in ab3382f), and ran 1,200 time steps
of MITgcm's gyre both ways. Each figure is one run, with a SHA-256 of every state.

| | Intel, busy | AMD VM, idle | files left |
| --- | --- | --- | --- |
| outside the jail (before and after the others) | 13.3 s, 13.1 s | 17.7 s, 17.7 s | |
| in the jail, in one piece | 14.4 s | 23.4 s | 9 MB |
| the whole process, 12 states | 16.4 s | 24.9 s | 9 MB |
| restart segments, 12 states | 30.6 s | 48.7 s | 94 MB |
| the whole process, 60 states | 19.1 s | 27.3 s | 9 MB |
| restart segments, 60 states | 103.4 s | 161.0 s | 466 MB |

All gave the same final restart file. Each segment repeats the model's start-up, which the jail makes dearer; outside it, the study had measured 6% for 12 segments and 83% for 120.
Segments also repeat the start-up's output, so the lab gets other files than from one run.

miniWeather and our own example write no restart files, so segments cannot run them at all. MITgcm needed a template for its namelist, and our first one was wrong: the model could
not find its restart file, and exited with status 0. Nothing noticed. The whole process would have said that it exited early.

Segments could serve models with threads or MPI, but only in a sandbox that makes real system calls, where runs no longer repeat. So we removed them.
