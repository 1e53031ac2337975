# A full node took 1,400 more workers

Ids: b4-fleet-2
State: fixed
Found by: `drill fleet` with 100,000 workers, on the code of ca890a20

## How it showed

After a failover, nodes with room for 17,000 workers had up to 18,456. At 18,500 connections, a node closes each new one at once, even a lab's or another node's.

## Cause

The limit was checked before the handshake, and a worker was counted only once its stream had begun.

## Fix

It is checked again as the worker is counted. In the next failover five nodes had exactly 17,000.

## Test

`TestAFullNodeTakesOnlyItsPoolAndThoseThatItHasAlready`.
