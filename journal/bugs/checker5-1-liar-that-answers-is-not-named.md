# A liar that answered got no verdict, since the honest side could not

Ids: checker5-1

State: open; seen twice, and not repeated

Found by: the independent check of the promises, on 649606f

## How it showed

Twice in one run of the kit. The honest workers' disks had been cut short or rolled back, so their disputes with a liar were abandoned. The lie was refuted by a stretch, the true root was accepted, and the job closed.
The liar still had its trace, and got no verdict. No output was wrong, and nobody honest was blamed. A liar whose own disk is wiped before it answers gets none either.

## Cause

Not found. The checker's guess is that a job closes without another dispute once the lie is refuted and two parties agree.

## Fix

None.

## Test

None shows it. The checker's script had all 191 lies named in three runs, and four other stagings gave a verdict too. So did a test of the ledger in which two honest workers failed at the last question.

## Cost

None.

## Attempt to break it

There is no fix to attack.
