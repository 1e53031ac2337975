# Suspicion for each outage

## The problem

Each attempt that timed out earned suspicion, and only accepted jobs took it off. An honest server of 32 slots that was down for 20 minutes got 32
timeouts, and so almost no work with which to redeem itself. In the model it made 1 run in the next 8 hours, and its twin 1,024.

## The choice

Two rules, both in the ledger, so that an election changes nothing (3e53189).

- **One outage counts once.** When a worker earns suspicion, the ledger notes the id of the next attempt. Attempts that were granted before then earn no more.
- **Suspicion fades**, by a sixteenth every five minutes and for each accepted job. The leader logs one command for the whole fleet.

We did not count by time, as in "once in ten minutes". That needs a constant that suits runs of milliseconds and of days, and a clock in the ledger.

The server now makes 1,004 runs in those 8 hours, and its twin 1,019 (`go test ./internal/testbed/sim -full -run Scenario/server-outage -v`).

Being so lenient is safe only because suspicion no longer has to stop an attacker, who would take a fresh name anyway. The owner's [budget](budgets.md) does that.

## An earlier measurement: does suspicion take work away?

A liar that never answers, beside three honest machines, on the dispatcher's own clock (`internal/dispatch/standing_test.go`):
25, 0 and 1 runs in three spells of 40 s, against 400 a spell for each honest one. It ends `suspect`, with no fault.

Saying "the program failed" was free until a replay showed otherwise, so one worker could have sent a whole night to the
replay pool. It now costs a quarter of a timeout at once, which is refunded if the job is not accepted.
