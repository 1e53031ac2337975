# `drill disputes` failed once on overloaded cores

Ids: b2-known-70
State: the suspected cause was [removed later](b3-drill-disputes-early-delivery.md)
Found by: a review of the problems that were known at 88c8937c

## How it showed

A liar's run [timed out at step 19,663 of 20,000](../evasive-workers.md), so its job had no dispute.

## Cause

Not known. We suspect starvation: the drill lengthens the timeout for answers, but not the one for progress.

## Fix

None.

## Test

None shows it at will.

## Cost

None.

## What else was tried or weighed

Nothing. The review proposed a long timeout for progress too.
