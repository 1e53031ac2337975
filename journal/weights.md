# A weight that no worker can raise

[The draw](draw.md) is only as fair as the parties' weights.

An owner leaves the weight when all its machines are convicted. If that were worked out from the machines each time, the owner could enrol one more and have its
weight back. So it is a flag, which only the operator clears. The price falls on an honest owner whose first and only machine flips a bit: its next machine
gets no work until the operator runs `owner add` again. `workers` shows it as `limited`, with the reason `no-weight`.

A drained machine and a trusted one stay in the weight, since the operator may be about to replace them. `roster_test.go` plays 30,000 random moves by workers,
and checks that none raises a weight or lowers another party's.
