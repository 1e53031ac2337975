# Rationing work by owner

**Replaced** by [budgets](budgets.md) (97faf59†). Earned windows also served as weights in the draw, which workers could then influence.

## The problem

A worker got as much work as the slots that it claimed. Two colluding machines among 42 claimed 1,024 slots each, and had 500 of 540 wrong
outputs accepted. An owner whose fresh names gave every job back left 524 of 540 jobs unresolved in 45 s. Each limit that we had was on a
worker's name, and names are free.

## The choice

An owner has a **window**: the attempts that it may run at once. Owners are registered by the operator, so they cannot be multiplied (3e53189).

    window = (start + 6 × confirmed) × (1 − share lost) − lost

`start` is what the operator declared, or 32. `confirmed` is the number of slots whose results other owners have lately confirmed, and `lost`
the runs that lately came to nothing. Both fade within about two run times, so nobody can save up a window and spend it in one wave.
`confirmed` fades only while the cluster is busy, so an owner keeps its window from one night to the next.

## How fast should it open?

A small start is safe and slow. Blind pairing makes it slower, since a result is confirmed two run times after its grant. These are modelled real
nights with **no** owner declared, one seed each at first (`go test ./internal/testbed/night -full -run RealNight -v`). The limit is 1.15.

| start | memory, in runs | growth | code | ratio | lies exposed |
| --- | --- | --- | --- | --- | --- |
| 16 | 3 | 4 | the first version | 1.18 | |
| 32 | 2 | 4 | 3e53189 | 1.19 | |
| 32 | 2 | 4 | and slow workers leave a batch's last runs to others | 1.137 | 270 |
| 32 | 2 | 4 | that, with 8 unconfirmed results for each slot and not 4 | 1.163 | 271 |
| 64 | 2 | 4 | the same as the third row | 1.122 | 523 |
| 32 | 2 | 4 | cec3aa4, which has the final [draw](tickets.md); two seeds | 1.154, 1.146 | 272, 268 |
| 48 | 2 | 4 | the same | 1.144, 1.129 | 398, 392 |
| **32** | **2** | **6** | the same | **1.138, 1.124** | 269, 267 |

With every owner declared the ratio was 1.06 to 1.07. The rows differ only in constants of `reputation/window.go`, where the code is the same.

We took the miss of 1.19 for a slow start, and were partly wrong: some of it was at the end of the night. A larger start lets each new hostile owner
spoil more, as the last column shows. Faster growth does not, since it has to be earned. So we kept 32 and raised the growth.

## What failed

- **Colluders confirmed each other in an instant.** The first version credited each confirmed result as one run. Two liars who committed at once
  widened their windows without limit, and had 7,414 of 8,000 wrong outputs accepted. Now a result earns no more than twice the time for which the leader
  saw it held, and its slot stays taken for most of a run time, however soon it commits.
- **A window for the owner alone** lets one broken machine use up the window of a large honest owner. So each worker has one too.

## What is left

- A window counts runs of under 2 s as parts of a slot, since several are queued on each. So on a batch of 400 brief jobs, one new owner that
  lied and kept silent had 311 of them in dispute at once. No output was wrong, and the batch took 33 s in place of 8.
- A fleet with no declared owners wastes part of its first hour. `status` says so, with the command that lifts it.
