# One fast machine made its partners look slow

Ids: b3-pages-2
State: fixed
Found by: looking at the fleet's page after a small night

## How it showed

The timeline listed four ordinary machines as slow, and blamed one of them for the night.

## Cause

A machine's time was divided by that of its partners, in sum. A few very fast partners were enough to pass the bound.

## Fix

Most of a machine's time must also have gone to runs that were slow beside their partner.

## Test

`TestAMachineIsNotSlowBecauseAFewOfItsPartnersAreFast` failed before.
