# Journal

One file for each design decision: the problem and how we knew of it, the options with their numbers and commits, and why
one won. What failed stays in. Figures from the study that came before the code are marked as such.

Start with [the main job and its target](main-job.md).
