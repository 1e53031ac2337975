# Recalls waited in turn for a staller, while trusted slots idled

Ids: b3-second-3
State: fixed
Found by: the simulator's nights with leavers, on bb692509: seed 1328 of 2,200

## How it showed

The night had not ended an hour after its faults. The only third party for its recalls had one machine left, which had one slot and stalled every run.
Each recall was drawn to it, waited about two minutes for that run's end, and was only then replayed.

## Cause

A party that fails every job is left out of a second draw if others are there. A recall's first draw had no such rule, and the referee stood in only for weight that was offline or busy.

## Fix

If every party that could be drawn for a recall is failing, the referee stands in, at the pace of the trusted slots. A replay is safe at any time, and each lost run would have cost one anyway.

## Test

`TestRecallsDoNotWaitInTurnForTheOnlyThirdPartyIfItStalls`, in `internal/testbed/sim`, fails without the fix. In four seeds its 60 recalls took 103 to 110 minutes, and now take 19 to 20. Four trusted slots need 15.
Seed 1328 now ends after 29 minutes.

## Cost

An honest party that counts as failing loses recalls to the trusted workers, until it has other work confirmed. It still gets those for which they have no place.

## What else was tried or weighed

The first form had the referee stand in whenever the sound parties held too little weight. It mended that seed as well, but could draw a party that was busy.
