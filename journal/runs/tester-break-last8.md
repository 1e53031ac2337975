# An attack on the last fixes about going back and drops

An independent tester tried break-ledger6-1, 2 and 3 and lead-up-1 on 6b6bf19e. Each of their files says what was tried. None was broken or undone.
It found [break-last8-1](../bugs/break-last8-1-honest-owners-wrong-in-a-pair.md), which is open.

## Leads

- Whether an accepted root of a hostile executable can be refuted without its job being marked unsure, which would suspend its owners. It was not seen.
- An honest worker was once `limited`, `drift` for a program that is not deterministic.
