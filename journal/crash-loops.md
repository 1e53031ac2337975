# A new machine must outlive its owner's dead ones

## The problem

A pod was killed 2 s after each start, and came back with a new name and an empty disk. Each life took two runs of 4 s, and each of those was then owed a trusted replay.
That was 10 of 24 jobs on real processes, and the owner looked sound. Suspicion follows a name, so the pod never had any. The owner's [budget](budgets.md) was paid off by its one good machine.

## Options

| option | |
| --- | --- |
| Give a new name its owner's suspicion | Not built. A suspect machine still gets one run, so each life would still cost a replay. |
| Charge the owner's budget more | Not built. That stops its good machines too. |
| Have every new machine wait | Not built. A rented fleet is all new machines, and pays for each minute. |
| **Have a new machine wait only after its predecessors have died, for twice as long as they lived** | A machine that dies by the clock never gets a run again. One that the work kills lives longer for each wait, so its waits double. |

## What is a loop

A spot fleet loses a tenth of its machines in an hour, many before their first run has ended, and sometimes a fifth at once. None of that may make its replacements wait.
So the deaths must be *in turn*, with each machine joining after the last had died, and they must be most of the owner's latest eight. In a large fleet those eight are minutes old, and alive.
An owner of three machines may lose two in turn by chance, about once in 50 nights by our estimate. So it takes three, unless the lives were under a minute, where a wrong guess costs at most a minute.

A machine that waits is not working, so its party is not ranked for draws on its account. None of this is logged: a new leader pays for two or three more lives.

## The result

`TestAMachineThatKeepsDyingUnderNewNamesGetsLittleWorkAndIsNamed` has 48 jobs on three machines, one trusted slot, and a pod of two slots that lives for half a run. These are seeds 1 to 3.

| | extra runs | trusted work | the night |
| --- | --- | --- | --- |
| runs of 4 s, without the rule | 27 | 22 to 25% | 128 to 135 s |
| with it | 4 to 6 | 3 to 5% | 126 to 129 s |
| runs of 10 minutes, without | 33 | 18% | 254 to 259 minutes |
| with it | 6 to 8 | 4 to 5% | **301 minutes** |

**The long night is slower.** There the trusted slot is a quarter of the fleet and was otherwise idle, so the pod was in effect putting it to work. Where trusted slots are 1% of the fleet they would be the queue.
On real processes 6 of the 24 jobs were replayed, and `owner`, `status` and the log named the owner.

## What stands in the way

- The wait is for all of an owner's new machines, so one bad pod delays its sound neighbours until one of them has ended a run.
- A machine that ends one short run in each life has lasted, and starts no loop.
- A volunteer who takes a new owner's name each time is held only by the [newcomers' budget](volunteers.md).

## Machines that all live briefly

The wait [starved an owner](bugs/b5-schedule-1-brief-machines-never-got-a-run.md) whose machines die by the clock, even when the runs had become short enough for them. So one new machine is now tried after a rest, which is the limit on the wait.
That is only if the last one that waited had lived for longer than a run. Otherwise it is after 16 rests, in case that figure is out of date. To forget the loop after an hour would have cost two or three lives each time.
