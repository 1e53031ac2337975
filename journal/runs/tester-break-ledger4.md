# An independent test of the fixes to recalls, alarms, drops and scheduling

On 707707ae. Each bug's file says what was tried on it.

- The scripts of core3-1 to core3-9 and operator3-6, 10 and 11 pass. That of core3-6 could not tell in two runs of four, and that of operator3-11 no longer reaches its case. operator3-8 still shows, as its file says.
- 24,000 seeds of random entries, and 6,000 each of the two variants, stopped no node.
- Three nodes were killed nine times during the recalls of 600 results. All 59 wrong outputs got alarms, and no right one did.
- Alarms that waited for an offline trusted worker came when it returned, after each node had been killed.

Finds, all fixed: break-ledger4-1 (a killed admission test counted as a drift), break-ledger4-2 (a trusted machine that had failed a test confirmed wrong outputs), and break-ledger4-3 (two faults in the hold on dropped results, shown only in tests of the ledger).

Leads that were not followed:

- Nothing that needs an hour or a day of the cluster's clock was run on real processes.
- One data folder that works for one owner and then for another can be both vouchers of a job. That was seen once, with 128 jobs. A hardware fault that repeats would then pass (since fixed: [leads6-2](../bugs/leads6-2-one-machine-two-owners.md)).
- Reinstating a machine does not give up the backlog of a name that it had before.
