# A second independent test of the fixes to replication and restores

It was made on 04b07e5, on real processes. Five nodes went through 48 faults under load, and all 2,919 confirmed batches ended with every job accepted. The workers were honest, and the inputs small.
Five nodes were also tried with old and empty disks, an override, a restore, and growth from one node through three. Each fix's file in journal/bugs says what was tried.
It found replica-5 to replica-7, and reproduced replica-8. All four are fixed.

Leads that were not followed: a second try that gets in between a refusal and its entry; a submission whose last answer is a failed precondition, which finishes no call; operator tokens
from a rehearsal, which a later restore may add; a caller whose only mark is from before the cluster grew.

The mark from before the growth was later reproduced and fixed, as [operator2-1](../bugs/operator2-1-growth-from-the-wrong-disk.md).
So was the second try, as [replica-11](../bugs/replica-11-refusal-overtaken.md).
