# Three standings, kept in a roster

## The standings

There were eleven words for a worker. They answered two questions: does it get work, and does its word count? `active` is yes to both, `limited` is less work
or none, and `barred` is no to both. The old words became reasons, except for probation, which went.

## The roster

Tokens, owners, parties and standing never look at a job, so they became a package of their own (fb77ecb†). The ledger stores its records, and is told when a worker's
standing may have changed. That took 585 lines out of the ledger, and the roster has 790, so it is a move and no saving. One rule became simpler on the way: withdrawing trust and barring a worker had
each had their own loop over its attempts, and now share one.
