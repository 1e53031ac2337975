# A test of the bucket once waited in vain for an object to go

Ids: flaky-11
State: fixed
Found by: a developer, on 019144e, beside a run of CI

## How it showed

`TestARehearsedRestoreDeletesNothingFromTheRealClustersBucket` waited two minutes for the rehearsal's own objects to go. 138 more runs passed. The failed run's bucket was not kept.

## Cause

There were two. The second is proven, and is [below](#the-second-cause). The first is likely, and not proven. The test restarts its node and drops a batch at once. A node that starts gives the bucket each named blob that it lacks. If the drop and its sweep
come between the two questions, the node stores the output again, and keeps that new object for two hours, as it does any upload that nothing names. Nothing is lost.

With the node held up between the two questions, the test hung in 3 runs of 3. A plain delay of 2.5 s did not do it, since the test then saw the bucket before the object came back.

## Fix

The test waits until the node is ready before it drops. So does `TestADropFreesTheBucketEvenAfterARestart`, which has the same steps. No assertion or limit has changed.

## Test

The test itself. With the node held up in the same way, it now passed in 3 runs of 3.

## Cost

None.

## The second cause

With ten copies of the test on four cores, it failed in the same way in 3 runs of 748, after the first fix. Each time one object was left, and the third part of its key was 1. So it was stored for an output that the ledger had named already, as the check below had feared.
When a node was made to store each output a second time, just after it had been named, the test failed in 3 runs of 3.

- **The test was wrong again.** Its bucket dates a new object a day back. A node must not count on so old an object, so it stores another, which only that process may delete. The test then restarts it.
  A real bucket would have shown the first as new. Now the objects have their true dates while a batch runs, and are all made a day old before the restart. No assertion, limit or workload has changed.
- **The node had a small race too.** It read the count of namings after it had listed the bucket. If the blob was stored and named in between, the second copy outlived a drop that came after a restart. It now reads the count first.
  `TestACopyThatWasStoredWhileAnotherWasNamedGoesWithThatOneAfterARestart` fails without that.

With the forced second store, the test now passed in 3 runs of 3. Under the same load as before, no object was left in over 670 runs. But one run failed in another way: a real output had been
stored twice at once, which is allowed, and the test required exactly two objects. It now requires two blobs, and still that every one of their objects stays.

## Attempt to break it

An independent check read the change and the code behind it, and ran no test. It accepts the change. It does not find the cause proven.

**The old test was wrong.** `FillBucket` asks the ledger and then the bucket, and a node takes a drop before it has done so. An object that is stored again then is new, and
`docs/large-jobs.md` says that a blob stored in the last two hours stays. The test allowed two minutes.

**The new test is as strict.** Its assertions, limits and workload are the same, and the process that sweeps is still not the one that stored. A node is not healthy until `Settle` has
returned, so the wait closes this race. The second test no longer drops during a start. The first still does, with the batch `before`, and safely: an object stored again there goes after the next restart.

**The one failure may have had another cause.** The race needs a whole drop and sweep within one listing of the bucket, and was shown only with the node held up. The wait does nothing about these two, of which neither was seen:

- An output is judged a second time after the ledger has named it. Every object of this bucket looks a day old, so `deposit` stores a second one, with the new count of namings. Only the process that stored
  it may delete that one, and the test restarts it. The check did not establish that this test can have an output judged twice. With a real bucket, too, an object that was stored in vain before a restart stays
  until its blob is named and given up again. That is the rule of `Era`, and it costs space.
- A sweep fails once, and the next comes after 15 minutes. The node then logs `cannot sweep unused blobs`.

The ring of a drop is not lost: it is kept until the next wait, and the sweep cannot read the ledger in the middle of an entry. Each of these causes keeps an object too long. None deletes one, and the wait that failed
would have ended if the real cluster's objects had gone. So the failure is no sign of lost data or a wrong answer.

If it comes again, keep the node's log and the bucket's keys. A leftover key whose third part is 1 points to the second judgement.

The second fix: an independent tester read it and the changed tests on 707707ae, and ran those once. They found no fault.
