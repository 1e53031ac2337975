# A restore on the first site's machines revives a token that a later ledger revoked

Ids: b2-rollbacks-2
State: open
Found by: an independent test of the fixes for tokens and old machines, on 57b54489

## How it showed

With no bucket, site a was switched off and its backup restored at site b, where an owner was revoked. Site b was lost, and another user restored the same file at site a. The owner enrolled a worker.

## Cause

A majority of the lists has every revocation of the backup's own history. It need not have those of a history that was restored elsewhere.

## Fix

None was built. Site a reads the same bytes as if site b had never run. So the only fix is that every restore without a bucket ends every token, which takes away a documented behaviour. The manual now says to move the notes aside in this case, which ends every token.

## Test

The tester's script shows it.

## Cost

None.

## What else was tried or weighed

These were weighed again, on paper.

- The backup's file could record that it has been restored. But a copy of the file, or one on read-only media, would not.
- Site b's workers and users have its milestones, and the first to call stops the new ledger. The `--lost` that follows could end every token. But the revoked owner may call before any of them, as in the script.
- The age of site a's notes could end the tokens. No date may decide that, and site b may have run for a minute.
