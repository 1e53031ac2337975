# A restore undoes a drop that was confirmed before its backup began

Ids: b2-restores-5
State: fixed
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

A backup fails on a full disk. Within 15 minutes, `drop mon` and `backup` exit 0. After a restore of that file, `results mon --out` saves every output.

## Cause

The drop waits for the failed backup's pin. `Restored` (internal/protocol/ledger/pin.go:109) takes back a drop that waits for any pin, and not only for this backup's.

## Fix

The manifest has the backup's number, and a restore takes back only the drops that came during that backup.

## Test

`TestARestoreKeepsADropThatWaitedOnlyForAnEarlierBackup` in `internal/coordinator` failed first. The tester's script passes.

## Cost

A batch that was dropped during or after a failed backup stays dropped in the next one. Its large outputs are still in that file, as `blobs/DIGEST`.

## What else was tried or weighed

A new pin could have ended the wait of earlier drops, but another backup may still be running. The backups of earlier releases have no number. They take back every waiting drop, as before, since the other choice could lose outputs.

## Attempt to break it

An independent tester: Ran two overlapping backups, killed one, and dropped batches before, during and after the other. Each restore took back only the drop that came during its own backup.
