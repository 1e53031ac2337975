# Python warned of a recalled member only on the first night

Ids: b2-clients-17
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

One process read two nights, and the second night's `m7` came in silence.

## Cause

The two warnings had the same text, and Python shows a text once for each line of code.

## Fix

The text names the batch, and the package warns with no registry, so each warning is shown. Filters still apply.

## Test

`test_a_recalled_output_comes_with_a_warning` in `python/tests` fails on 88c8937c. The script that first showed the bug passes.

## Cost

A loop that reads the same output warns each time.

## Attempt to break it

An independent tester: Ran the first script, which passes. An output whose replay has differed after an upgrade is now left out with no warning (b2-downloads-5).
