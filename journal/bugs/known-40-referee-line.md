# Three colluders could fill one of the referee's queues

Ids: known-40

State: fixed

Found by: the known issues

## How it showed

It had only been read. In the test, three parties always had another answer ready that took ten minutes to examine, on a node with two cores. An honest party then had one answer examined for each of theirs.

## Cause

A queue shared its places in order of arrival, and a party could wait for only one at a time. It did not count for how long a party had kept its places.

## Fix

A place that comes free goes to the party that has lately had the least of that queue's time (`verifier/line.go`). The three places that are kept for parties with no answer there remain.

We did not interrupt a slow examination. An honest one may take as long, and the large queue has no memory to spare.

**The second fix** ends the long wait that the first caused, which is told below. A party is charged only for time in which another party waited, and nobody counts as having had less
than the last party to be seated. So neither past use nor past absence is saved up. A cap on past use was rejected on paper: it would forgive most of a ten-minute answer.

## Test

`TestColludersWhoFillALineGetOnlyTheirShareOfItsTime` in `internal/coordinator/verifier`. Without the fix it printed "200 answers of a second took 33h23m20s". Now they take under 15 minutes.

`TestAPartyThatHasUsedALineMuchIsNotStarvedByNewcomers` has the tester's case, one long answer, and an hour of contention. Without the second fix it printed "an answer of a second took 48m29s". Each now takes under 30 s.

## Cost

An honest answer can still wait for one hostile examination to end. A party whose last answer kept others waiting gets its next place once they have had as much, and no later than one answer of each after that.

## Attempt to break it

An independent tester, on 5b4fefd, read the change and tried the queue alone, in simulated time on two cores. **The fix has a cost that was not stated.** An honest party used one place for an hour.
Three new parties then kept the queue full with answers of 5 s. The honest party's next answer waited 48 minutes, where it waited 5 s before the fix.
Past use has no cap, so a busy party gets no place until the others have had as much. This was not tried on real processes, where such a wait might also earn it suspicion.

The second fix: An independent tester, on 010b547, only read it, and found nothing.
