# One late relay made every later one late, and nodes sent their workers away

Ids: b4-fleet-1
State: fixed
Found by: `drill fleet` with 100,000 workers, on the code of ca890a20

## How it showed

400,000 runs ended within 25 s. Four nodes then dismissed 38,000 workers, though all were in touch with the log, and the others had no room for them.

## Cause

After a relay had failed, the next had every worker's heartbeat, with the prefix of each run. That is tens of megabytes, and a busy leader needs more than a relay's 2 s for it.
After 15 s of failures a node takes itself for stranded. We infer this from the reason that the workers were given, since no node logs a failed relay.
[The line at the judge](b4-fleet-4-every-request-stood-behind-the-judge.md), which we found later, may have had a part in it.

## Fix

A relay carries 512 KiB, oldest first, and the next follows at once. One that fails is put back. See [a very large fleet](../very-large-fleet.md).

## Test

`TestALeaderHearsOfAFleetThatIsTooLargeForOneCall`, which fails if a relay has no bound, and `TestHeartbeatsThatArePutBackLoseNoPrefixAndUndoNoLaterNews`.
