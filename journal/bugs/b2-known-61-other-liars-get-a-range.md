# Some wrong runs of an executable get only a range too

Ids: b2-known-61
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

There is no verdict for a silent liar's step after about the 60,000th, for an heir's inherited steps, or for a liar that forges its fingerprints to the end of the stretch. Nor is there for an unsure job, or a run that never committed.

## Cause

To name an absent worker's step, the referee needs what that worker claimed for it. Claims are bounded, fingerprints can be forged, and an heir signs nothing about a step that it inherited.

## Fix

None. But a run that a fault has made endless [is now named](b2-known-48-endless-flip-was-never-named.md).

## Test

`TestKnownBugASilentLiarIsNotNamedLateInALongRun`, in `internal/protocol/ledger`, is expected to fail. The scenarios `heir_gambles_*` show the heir's case.

## Cost

None.

## What else was tried or weighed

Nothing has been built since 88c8937c. The review proposed to send claims with each prefix, as a blob with no bound, and with a SHA-256 for each step.
