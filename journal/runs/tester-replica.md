# An independent test of the fixes to replication and restores

It was made on 03a9e80, on real processes. Each fix's file in journal/bugs says what was tried. Three nodes also went through 80 random faults under load, and kept all 1,278 confirmed batches.
It found replica-1 to replica-4, which are fixed in 4d4d8a1. On that code, 39 more faults lost none of 596 batches.

Leads that were not followed: a backup whose bucket never answers, now that it sends empty pieces; five nodes under faults; a caller whose only mark is from before the cluster grew, which three nodes ignore.

The mark from before the growth was later reproduced and fixed, as [operator2-1](../bugs/operator2-1-growth-from-the-wrong-disk.md).
