# An audit is a batch

**Replaced** by [three reasons for a recall](recall-reasons.md). The first option below, which we rejected, is now the code. Recalls had to open accepted jobs anyway, so an audit became one of them.

| option | |
| --- | --- |
| Reopen the accepted job, and add a trusted attempt | Every rule would have to allow for a job that is open again, and "never changes" would rest on that. |
| A queue of audits, with its own records | A second scheduler, with its own bounds, status and cancelling. |
| **A batch of copies that need one trusted attempt** | Chosen, and the only one built. The audited job is read once and never written. |

So `status`, `wait`, `cancel` and `results` work on an audit, and the last gives the lab the right outputs. Its jobs open only
as trusted machines have room, behind real replays. To find a machine's work there is one key for each machine and batch.
One for each job would have added two writes to every acceptance, for a command that is seldom run.

An alarm convicts nobody. The traces are gone, so there is no signed step, and promise 3 holds for colluders too.
