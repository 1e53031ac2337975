# An attack on the last fixes about blame, admission tests and drops

An independent tester tried break-blame-1, 2 and 4, break-ledger4-1, 2 and 3, and the second fix of operator3-11, on 649606fe. Each of their files says what was tried.
Those commits only added tests, and gave one helper a parameter.

It found three bugs, and fixed them itself, so nobody else has checked those fixes:

- [break-ledger6-1](../bugs/break-ledger6-1-flip-before-going-back.md): a flip before a slow step was never named.
- [break-ledger6-2](../bugs/break-ledger6-2-convict-beside-a-suspended-owner.md): a dropped lie of a convict and a suspended owner was not held.
- [break-ledger6-3](../bugs/break-ledger6-3-no-time-for-the-check.md): the accused had no time for its check.

No entry was found that stops a node.

## Leads

- The referee's limit on an examination is a minute and four runs. Its check of a section passed that once, with a run of 20 s that was all one section. A silent liar in such a program was not tried.
- For a held result whose inputs are gone, `report` still advises a third party or an audit. Only the runbook says what helps.
- A node that flips a bit as it sets an admission test would mark every worker that sits it, trusted ones too. That was only read.
