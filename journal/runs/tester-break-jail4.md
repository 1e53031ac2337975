# An independent test of the fixes to a job's times, variables and home

On 707707ae. About 60 small models ran natively, at 00d50ebd and on that commit, with a usual login in a real `en_US.UTF-8`. Jobs that run twice also ran on a cluster with twelve
lying workers and a killed coordinator: 36 right outputs, and 57 verdicts, all on liars. The finds are break-jail4-1 to break-jail4-5. Each fix's file says what was tried.

Leads that were not run: restarts of workers during a second run; Python 2 and embedded Python; second runs of over a few seconds, or with `submit`; `python3 -E` with a replaced module,
which was refused at both commits.
