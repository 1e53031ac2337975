# The witness of a both-wrong job was cut short 64 times

Ids: b2-witnesses-1
State: fixed
Found by: an independent attempt to break the naming of liars, on 972b1e0e

## How it showed

A job of 4 s ended as both-wrong, with a silent liar still to be named. Each trusted replay was called off as soon as it signed a prefix. After 64 of them the search ended, and the liar had no verdict.

## Cause

In a job with no accepted root, the leader closes a trusted run once it has borne out all that is in question. Here every root was refuted, so any prefix did that. `HasCheckedEnough` did not know that a replay can be wanted as a witness.
The tests of [that search](../owed-opponents.md) had runs that ended before they signed a prefix.

## Fix

A trusted run has never checked enough while its job wants an opponent.

## Test

`TestAWitnessIsNotCutShortWhereEveryRootIsRefuted` failed first. The script that first showed the bug passes.

## Cost

One whole replay, in place of 64 beginnings.

## What else was tried or weighed

The rule is only for a run that is still going. By reading, to apply it to an earlier replay's prefix would bring back checks that this had paid.
