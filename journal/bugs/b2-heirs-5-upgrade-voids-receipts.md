# The upgrade voided the receipts and evidence of runs in legs and of jobs with ranks

Ids: b2-heirs-5
State: fixed
Found by: an independent test of heirs, finishes and legs, on 73c1dd27. No release had it.

## How it showed

`verify` said of a receipt from 88c8937c that an honest worker "did not sign this root". Evidence from a leg "proved nothing" too.

## Cause

An old signature holds only if the task has no field that its release did not sign. That list of fields stopped at commitment 9, and commitment 10 had added `leg` and `cores`.
The current version skips the list, so the gap opened when we raised the version to 11. Our test asked only that an unsigned field is refused.

## Fix

The list has both fields.

## Test

`TestAnEarlierSignatureHoldsWithEveryFieldThatItsReleaseSigned` in `internal/protocol/trace` failed first. It sets each field of the schema in turn for each release, so it fails at the next raise that forgets one.

## Cost

None.

## What else was tried or weighed

The list could be derived, by clearing each field and spelling the task again. That is about forty copies of the task for each signature of an old receipt.
