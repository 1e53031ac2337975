# A cheat that was drawn for a recall again and again kept it open

Ids: sim-1
State: fixed
Found by: a developer, with the simulator

## How it showed

`go test ./internal/testbed/sim -run RunToTheirExit -seeds 1 -seed 1300`. Two honest owners had a job accepted, and it was recalled. The only third party that could work ran
it twelve times in 30 minutes. Each time it committed a false root, and then sent answers that the referee could only drop. Trusted workers were there.

## Cause

A recall was offered to a trusted replay only after 16 attempts. A run that gives a root owes nothing, so nothing asked for one sooner, and each of the 16 cost the whole wait for an answer.

## Fix

A recall is offered to a trusted replay once three of its runs are silent or bypassed. That offer stays while a party runs the job or is questioned, so the cheat cannot call it
off with another run. Parties are still drawn, since no trusted worker may be able to run the job.

## Test

`TestACheatThatNeverAnswersCannotKeepARecallFromATrustedReplay` in `internal/protocol/ledger` fails without the fix. The seed passes.

## Cost

A cheat can cause a replay with three runs. It could already do so with one, by never finishing it. The ledger's rules change.

## Attempt to break it

An independent tester, on 01e1124, read the change, and had it in [random entries](../runs/tester-break-ledger2.md). With sound trusted workers, no recall stayed open. It was not tried on real processes.

Another, on 18ce5f0, ran real processes in which a mute cheat was the only third party. On ace4183 the recall took 16 of its runs before the replay, and here it took 3. The seed passes, and so do 1,500 new ones of that test.
It read how the new offer meets a recall that is exhausted, parked or has had three failed replays, and found nothing.
