# An independent attack on the jail's last fixes

On 6586a969 and the change that became 9fd27126. What was tried is in the files of break-jail2-5, clients2-9, break-client4-1, clients3-23 and break-jail4-5.
No two honest runs differed. The finds are break-jail6-1 and break-jail6-2.

Leads that were not run: a first member that asks whether a read-only parent of its folder is writable, which the run outside the jail may answer otherwise;
and a model that takes its forecast's day from the clock, in a batch of over 3,600 (the cost of clients3-22).
