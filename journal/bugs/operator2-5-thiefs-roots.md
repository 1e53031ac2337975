# A thief's roots counted again once the real machine was back

Ids: operator2-5

State: fixed

Found by: an independent tester of the operator's commands

## How it showed

A thief committed false roots under a machine's name. The operator revoked the token, and the real machine enrolled with a new one. An accomplice then agreed with those roots, and six wrong outputs were accepted.

## Cause

An attempt vouched whenever its worker was not barred *now*, whichever key had made it.

## Fix

Once a worker has been barred, the roots of its earlier keys never vouch again. They still stand against other roots. The first attempt did that at every change of key or of a revoked token, and failed two tests that an honest machine's roots outlast those.

A thief that has the machine's own key cannot be told from it. Give that machine an empty data directory, and so a new key, before you let it work again.

## Test

`TestAThiefsRootDoesNotCountAgainOnceTheRealMachineIsBack` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

One more run for each open job that such a root was in.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the reproduction, which passes. It was also in [the random entries](../runs/tester-break-ledger2.md).
