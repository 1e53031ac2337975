# Attempts to break the changes to late roots, wants and draws

A model that had not written these changes checked each before it landed.

| change | what was tried | what came of it |
| --- | --- | --- |
| [The referee judges a late root](../bugs/b3-trusted-worker-confirms-itself.md) | 1,463 random games, with step functions, executables, legs, heirs and finishes. Late roots were true, lies, or outlines forged from true sections. Half had a faulty trusted worker. Three cases were written from reading. | The games broke nothing. The three cases did, as below. |
| [A silent liar that is drawn again brings a replay](../bugs/b3-silent-liar-is-drawn-again-and-again.md) | Seven simulated fleets with mute liars, 200 jobs each, before and after. | With 3 or 10 parties the replays were the same, and with 4 they went from 8 to 10. A lone liar in a fleet of two had not ended in 3 hours, and now took 63 minutes. With three honest machines beside it, 78 replays became 99, and 24 minutes 29. |
| [Drifting alike is a limit](../drifting-alike.md) | Reading, for a rule that could tell the two worlds apart, and for a way to get an older output whose replay has differed. | No such rule. That output is let go only if a later replay gives it. |
| A grant must meet a want | Reading, and 2,700 more such games with audits, pauses, late answers and grants that nobody wanted. The old rules were compared with the new after each entry. | No difference, no job without a want, and no promise broken. |
| The draws of recalls share their lines | Only reading, for a barred party that could be drawn. | None. Its test had no owner that had moved. |
| A late replay does not block a recall | Only reading, for a loop. | None. |

## The three finds

All were fixed before the change landed, and were then tried again.

1. A run that was closed during a recall had its late root ignored. So a faulty trusted worker could still confirm the colluders' result.
2. 32 machines of one party stalled on one job, and then sent garbage in turn. That cost 33 replays. It now costs 2.
3. An interchangeable owner's leaver objected after its heir's run was accepted. With two parties and no trusted worker, the result was withheld for good.

## Seen, and not followed up

- A party gets no more objections to a job once one has been dismissed. So a hostile volunteer can use up an honest volunteer's. That matters only beside a faulty trusted worker.
- Where an executable has an heir, `MayDispute` works out both outlines again for each pair of attempts, at each change. One game with about 40 attempts took seconds. In it, a node's own worker was given the job again after 37 refutations.
