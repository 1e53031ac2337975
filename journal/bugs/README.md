# The ten commonest causes

This folder has one file for each bug since 7d183a9. [The index](index.md) lists them by cause.

The counts are of the first 1,008, and are model-labelled. One model gave each bug one cause, from its title and the first 170 characters of its cause. Nobody checked the labels, and many bugs fit two.
The counts also follow where the testers looked, so they do not say what users meet most.

| bugs | cause | an example | what to do |
| --- | --- | --- | --- |
| 165 | **We guessed what the lab meant,** from times, sizes, names or the places of rows. | [A row that had moved got its neighbour's restart.](b2-chains-4-moved-and-edited-row.md) | Have it stated, or refuse by name. Each better guess met a new case. So [no file is sent on a guess](../no-guessed-files.md). |
| 109 | **The jail answered otherwise than Linux or MPI.** | [A removed directory got another inode.](b2-calls-10-removed-files-changed-identity.md) | Compare [random programs](../random-calls.md) with the real thing. Fail a call that is not built, and never make up its answer. |
| 99 | **A rule of trust missed a case:** an heir, a finisher, a second lab, a late root. | [A wrong output was accepted on a convict's steps.](b2-core-5-accepted-on-a-convicts-steps.md) | Ask one function [who took the steps](../who-took-the-steps.md). Give each new role to [the search](../search.md) before it lands. |
| 90 | **An old or empty copy was believed:** a disk, an image, a list of revoked tokens. | [Two lost disks of three went unnoticed.](storage-8-second-lost-disk-unnoticed.md) | A copy cannot tell that it is old, so it needs a witness. [A restore says what it is.](../restore-says-what-it-is.md) |
| 85 | **Work waited for something that would not come.** | [Two nodes left a replay to each other for ever.](b2-leads-4-two-nodes-leave-a-replay-to-each-other.md) | Every open job has [a want](../wants.md), something under way, or a named block. A rule that gives way needs an order and an end. |
| 65 | **One rule had two copies, or a path lacked it.** | [A token was checked at the door, and less well at the end of the body.](b2-guards-5-expired-token-submits.md) | Write the rule once, and delete the other copy. Let only [one package write](../one-writer.md) a record. |
| 59 | **A path or a text was read loosely.** | [`../x` meant another file behind a link.](client-5-dot-dot-through-a-link.md) | Let Linux resolve paths, since `filepath.Join` removes `..` as text. Refuse what a decoder would replace or skip. |
| 54 | **The test was wrong.** Most assumed an order or a speed that nothing promises. | [A test's cancel raced its job.](b2-flaky-31-cancel-raced-the-job.md) | Wait for the fact, and never for a time. Use [a fake clock and seeded draws](../the-gate.md). |
| 53 | **Something had no bound:** memory, disk or time. | [A small submission ran a node out of memory.](security-5-small-submission-takes-memory.md) | Charge [one budget](../one-budget-of-disk.md) before the work, by what it will hold and not by the request's size. |
| 52 | **A failure was dropped, or taken for something else.** | [A stopping node answered 200.](operator3-18-stopping-node-answers-200.md) | Keep "no", "not known" and "could not ask" apart, and put every doubt in the exit status. |

These ten have 831 of the bugs. Next come stale checks and races, with 40, and upgrades, with 20.

**A fix is a common cause too.** The causes of 142 bugs name an earlier fix, or call the bug a twin of one, by a search for those words. Such a fix had mended one case of a rule, and not the rule.
