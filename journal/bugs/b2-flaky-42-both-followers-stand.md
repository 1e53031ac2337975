# A split vote could hang the test of a dead leader

Ids: b2-flaky-42
State: fixed
Found by: loops of the log's tests, with the process paused at random

## How it showed

`TestADeadLeaderIsReplacedWithoutAnyTimeout` waited a minute in vain for its second write. With no pauses, on a busy machine, it hung 4 times in 1,800 runs.

## Cause

In all four, both followers stood in the same term, with equal logs. We infer that the leader's last entry reached one of them while they compared their logs: the other saw it behind, and it saw them equal and had the lower number.

Raft's timer ends a split vote, in the product within a few seconds, and nothing is lost. This test has no timer, and crashed the leader as soon as a majority had the entry.

## Fix

The test waits until every node has the write, and then crashes the leader.

## Test

The test itself. It hung in none of 9,313 runs after the change.

## Cost

The followers' logs are now always equal at the crash. Before, they sometimes differed, by chance.
`TestOnlyTheFollowerWithTheLatestLogAndThenTheLowestNumberStands` now checks the rule for unequal ones.

## What else was tried or weighed

- Breaking the tie in the product. A candidate of the Raft library does not begin a new term when it is told to stand, and the gain is only a rare wait of seconds.
- A second test, in which a follower misses the write while it is down. It cannot pass: a node that starts waits for the dead leader, which may hold writes that it lacks. So no test forces unequal logs with no timer.
