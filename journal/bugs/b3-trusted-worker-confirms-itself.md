# A faulty trusted worker confirmed its own result, after a late root had differed

Ids: b2-mends-2, b2-astray-4
State: fixed
Found by: two independent attempts to break [the earlier fix](b2-known-14-late-root-was-ignored.md)

## How it showed

A cheat's honest checker was cut off. A faulty trusted worker replayed or finished that run, and erred as the cheat did. The true root came late, and the job was recalled.
If the late worker had left again, or its run had been finished, the same trusted worker made the second replay, and `wait` exited 0 with the wrong output.

## Cause

A late root was only 32 bytes, so nothing could judge it. It could only ask for another opinion, and that might be the same machine's.

## Fix

A late root is logged with its outline, which the worker was already sending. It stands as an objection to every other root, until the referee has re-run the first section
in which the two part (`game/objection.go`). Whoever holds the other root only opens the state before that section, on which both sides agree. So the faulty machine can be the witness against itself.

That replaces the taking of a replay's trust: `heedLateRoots`, its two stored flags, and the leader's two rules for who makes the second replay. It also closes two holes that nobody had listed.
A cheat's false late root used up the job's one chance, so that a true one was ignored. And the late root of a recall's run was never looked out for.

## Test

`TestAFaultyTrustedWorkerCannotConfirmItselfAgainstALateRoot` failed in all four orders before: a replay or a finish, and the root before or after it.
`TestAFalseLateRootDoesNotKeepATrueOneFromBeingHeard` has the first of those holes.

The script that had shown the bug was run once more on real processes. The faulty worker was the witness against itself, and lost its trust. With no other trusted worker, the result then stayed withheld, and `wait` said
that it waited for a trusted replay. With one, the alarm came 46 s after the late root.

## Cost

A false late root costs one section of the referee's if the job is still open, where it cost a whole replay. After acceptance it also costs one run, since the traces are gone.
That is once for each party that has lost a run of the job, where it was once for the job. It earns suspicion. A job's record holds the outline until it is judged.

## What else was tried or weighed

| option | why not |
| --- | --- |
| The contradicted machine may not replay that job again. | With one trusted worker, any cheat could block an accepted result for good: stall, send a false root, and leave. |
| A finished run does not pay its worker's debt, once the finisher is contradicted. | It helps only while the late worker stays. |
| Log the late root as a prefix, since those are already judged in absence. | A prefix can be finished, inherited and drawn for. Each of those would make a commitment of what its worker chose after the draw. |

**A mistake in the first form.** The faulty replay still overruled other roots. So when the late worker ran the job again, its true root was marked as refuted with no step re-run, and could not be the witness.
An older test caught that. A replay now overrules nothing while there is an objection to it.

**What is left.** The referee runs on a node, so a node that errs just as the cheat does may judge wrongly. The promises take the nodes to be sound.

## Attempt to break it

An independent tester played 1,463 random games, with legs, heirs, finishes and forged outlines, and a sound or a faulty trusted worker. No lie passed once a true objection was noted, nobody honest was blamed, and no job was stuck.
It had three finds, each of which now has a test in `late_test.go`.

| it found | what we did |
| --- | --- |
| A faulty trusted worker still confirmed a lie in a recall, since runs that were closed there had no late root. | They have now. |
| 32 machines of one party each stalled on one job, and then sent garbage in turn. That cost 33 replays, where it had cost 2. | The bound was one objection for each worker. It is now one dismissed objection for each party. So a hostile machine can use up the chance of an honest one of its own party, such as another volunteer. That still takes a faulty trusted worker. |
| With two parties and no trusted worker, a leaver could have its heir's result held for good. | After acceptance, an objection counts only if a trusted worker had a part in the job. |
