# The drill of attacks counts some owed replays against its limit

Ids: b2-flaky-56
State: fixed
Found by: repeated runs of `drill attack` on an overloaded machine

## How it showed

At a load of over 350 on 20 cores, one run had a trusted share of 1.15% under `random-roots+inflated-slots+fresh-names`, where the limit is 1%. Another missed the ratio of the attack `none`, which is a limit on speed.
Two runs at a load of under 200 passed, as did four on a quiet machine, whose highest share was 0.78%.

## Cause

In two further runs the extra replays were printed. All but one were of jobs with one root and no other attempt, half a minute or more later. That fits a draw that lapsed, for which promise 2 requires a replay.
The simulator counts those as owed. The drill cannot, since a job's story does not show its draws. Each adds 0.09%, so it takes three in one batch to pass the limit.

## Fix

A job's story has `lapsed_parties`, and the drill counts a replay as owed if a hostile party is among them. A draw that an honest party lets lapse still counts against the limit.

It had become common once [machines that keep dying](../crash-loops.md) got no work, since their party's draws then lapse: three runs of ten passed the limit, on busy cores. The extra replays were again of jobs with one root.

## Test

The drill. Six runs of that attack then had 0.65 to 0.75%.

## Cost

None.

## What else was tried or weighed

To excuse every replay of a job with one root would hide a scheduler that hands its checks to the trusted workers.
