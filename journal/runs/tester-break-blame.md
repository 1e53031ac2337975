# An attack on the fixes about hostile programs and blame

An independent tester, who wrote none of those fixes, attacked them on 707707ae. Every node and worker was a process of its own.

| id | what happened | state |
| --- | --- | --- |
| [break-blame-1](../bugs/break-blame-1-going-back-draws-again.md) | A hidden draw came out otherwise when a worker went back, and that honest worker was convicted. | fixed |
| [break-blame-2](../bugs/break-blame-2-draw-that-changes-no-fingerprint.md) | So was one whose draw changed no fingerprint. | fixed |
| break-blame-3 | Two workers' sandboxes were killed in an admission test. All 10 jobs of a later batch then needed a trusted replay, and none without the fault. | the same as break-ledger4-1, whose fix it passes |
| [break-blame-4](../bugs/break-blame-4-second-run-believes-a-copy.md) | A job's second run believed a crash of the checking translation. Only a test showed it. | fixed |

Real colluders were still suspended on four ordinary programs, and none of those jobs was called unsure. No new hostile step function or module was written.

## The changed tests

The fixes of break-steps-4, break-steps-1, break-labs-2 and break-ledger3-3 remove or change no line of a Go test. The random entries keep their seeds, and the unsure referee has seeds of its own.
Two scripts that were expected to fail are gone. Both pass, but CI now has only the Go tests for those bugs. The helper `convictAndReinstate` is as strict as before, since a flip has tests of its own.

## The other leads of [the core's tester](tester-core3.md)

These were only read.

| lead | what the code says |
| --- | --- |
| A drop frees inputs that a backlog has yet to reach. | Mended since: `beyondRecall` waits for the backlog. |
| A recall that was given up does not open again. | True. It stays blocked, so `wait` exits 3, until an audit or another new reason starts it again ([leads6-5](../bugs/leads6-5-given-up-recall-stays-blocked.md)). |
| A job whose input is lost, and which is then cancelled, closes without its check. | True. Nobody can run that check ([leads6-4](../bugs/leads6-4-check-dropped-with-a-lost-input.md)). |
| An exposed checker's results just after its exposure are in no backlog. | They are recalled once its trace goes, or it is convicted. Until then they were not held back ([leads6-1](../bugs/leads6-1-results-after-an-exposure.md)). |
| Questions crowd out runs, and an audit that never counts as replayed. | Not looked at. |
