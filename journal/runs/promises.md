# The promises, and how each is checked

The check was written from the documents and the binary alone. It records what clients send and get back while coordinators and
workers are killed, paused, cut off, wiped and rolled back. It then holds that record against each promise. It runs on 1, 3 and 5
nodes on one machine, and on 3 and 5 nodes on separate machines. Doctored records show that it can fail.

**On commit `790f358`, every promise in the first two tables held.** Only documents have changed since. [The story of the
check](independent-check.md) has what it found on the way, the final figures, and the weaknesses that remain.

## Checked under load and faults

| promise | source | how checked |
| --- | --- | --- |
| An accepted result is durable, and its line never changes. | README, CLI | Every line ever read must equal the last reading. |
| With an honest worker in the pair, no wrong result is accepted. | README | Every accepted digest is compared with the C reference. |
| No blame without evidence, and none for a timeout, a crash or a lost disk. | README | Each verdict needs that worker's own confession for that attempt. |
| Every job ends in exactly one outcome. | README | Once faults stop, each job has one line and no dispute stays open. |
| A dispute takes log2(steps) rounds plus a small constant. | README | No verdict has more than log2(steps) + 3 rounds. |
| A submit is durable, and all or nothing. The same file again succeeds, and another is refused. | CLI | Conflicting submits race during faults. Each reply must fit the file that won. |
| No read is stale, even from a deposed or paused leader. | protocol | Each read must show all that any earlier call showed. A cut-off leader is also asked directly. |
| Accepted outputs can be downloaded. | protocol, CLI | They are downloaded and hashed during faults and at the end. |
| A result needs two different owners. | design, protocol | Each line names two known owners. |
| A job is unresolved only for a stated cause. A deadline never ends it early. | protocol, help | Each reason must match a cancel, a deadline or a failing program. On separate machines, clocks are also stepped. |
| A cancel is final. | help | The accepted count never grows after its reply, through rollbacks too. |
| A verdict never changes, comes once, and names the first wrong step. | CLI, design | Lines are compared over time, and steps with the confessions. |
| Each fault's evidence verifies offline. | README, CLI | It is verified, and its fields must equal the verdict's. |
| Verdict and blame are one entry. A convicted machine gets no more work. | design, runbook | Fault counts must equal the verdicts. No later batch has its word. |
| Clients retry through a failover, and exit as documented. | CLI | Any other status, or a hang of 150 s, fails the check. |
| Power loss, a slow disk or a full disk costs only time. | recovery, requirements | Checked on separate machines only, against the promises above. |

## Checked in scenarios on one machine

| promise | source | how checked |
| --- | --- | --- |
| A run of 200,000 steps takes 4 rounds, and 6 at most. | protocol | No verdict in any scenario has more than 6 rounds. Forged fingerprints are not tried. |
| No result is accepted while another root stands. A majority or silence refutes nothing. | design, protocol | The attempts of each accepted job are read. Each other root needs a verdict, a failed stretch or a trusted replay. |
| Winning a dispute does not prove a result. | design, protocol | Liars with different steps meet. Each accepted digest is compared with the reference. |
| An honest root stands though its machine vanishes. | threat model | The honest worker commits and is killed. A silent liar and two accomplices remain. The results are right. |
| Two faults in one ruling make a job both-wrong. | design, protocol | Two liars lie at the same step while leaders fail. The job must end both-wrong, and `wait` must exit 3. |
| Colluders win only a job on which no honest worker has committed. | README, threat model | Four cheats share a seed, beside three honest workers. Each wrong result must have only their commitments. |
| A trusted share needs a replay before acceptance. A share of 1 stops every lie. | threat model | Batches have shares of 0, 0.3 and 1. Each drawn job has a replay. The count drawn is not too low. At 1, nothing is wrong. |
| An audit raises an alarm for each false root, says whether the output differs or only the trace, and rewrites nothing. | threat model, help | The alarms must be exactly the wrong results (`output`) and the right results whose signers all confessed one lie (`trace`). Their digests and workers must match. The lines stay the same. |
| `run` replays a job, and exits 1 if another output was accepted. | help | It is run on right and wrong results. |
| An honest worker keeps its place in the pair, however slow. Only a trusted replay may overtake its run. | threat model | A slow honest run is paired with a liar, whose accomplice is idle. No result may be wrong. The batch has a trusted share of one in a million. A share of 0 and queued attempts are not tried here. |
| Drift is never blamed or accepted, even when two machines drift alike. | design, protocol | Drifters share a seed. Their verdicts must be `drift`, and the results must match the reference. |
| A machine that always drifts does not count, and is not blamed. | design, runbook | It vouches for nothing and has no faults. |
| A build that gives other bits is stopped at admission, without blame. | port your model | One worker runs a different native build. It vouches for nothing and has no faults. |
| A deadline counts only time with a leader. | protocol | All nodes are down for longer than the deadline. It must not end early. It must still pass while leaders keep changing. |
| `retry` resubmits just what was not accepted. It keeps the priority and share, has no deadline, and can be repeated. | help | It is run after both-wrong, cancel and deadline. It is refused on an open batch. |
| Bad input exits 2, names its line, and submits nothing. | CLI, requirements | Thirteen bad files are tried. |
| `status` says why a batch waits. | runbook | It is read with one owner online, and with a job that fits no machine. |
| Altered evidence fails `verify`. | CLI, requirements | Every header is changed, blocks are removed, and bits are flipped. All of it must be refused. |
| `verify --ca` needs that CA. Native code runs only with a flag. | CLI | Both are tried with every node down. |
| Each role can do only its own work. A join token opens nothing else. | threat model, help | Each role tries commands above and below its rank. Join tokens and no token try the API and the blobs. |
| A revoked token works on no node. | threat model, help | Each node is asked directly: a cut-off leader, nodes with a disk from before the revocation, and after a failover. |
| An expired token stops working. | help | A reader's token and a join token are tried after expiry, rollback and failover. |
| One operator token that never expires must remain. | help | Revoking the last one is refused. |
| Revoke, quarantine, suspend, drain and limit take effect and last. Reinstate and resume undo them. A trusted machine only replays. | runbook, help | After rollbacks and a failover, only the right owners vouch for new jobs. |
| Another token cannot take a machine's name. Trust ends with a new key. | threat model, help | Both are tried. |
| A node with an old or empty disk catches up. Any node can crash, pause or be cut off. | recovery, README | After each fault, every node must become leader or follower with all its blobs. No node may stop or panic. |
| The vote gate waits, and does not lose a confirmed write. | design, recovery | The old-disk case is played with an old disk and an empty one. No leader may appear until the missing node returns. |
| `cluster status` says whom a node waits for. | recovery | It is read while nodes wait. |
| `--lost` brings back a cluster that has lost a node or a majority. | recovery | Both procedures are followed on 3 and 5 nodes. No line or output may change. The survivors are up to date. |
| A node can move to a new address. | recovery | The procedure is followed while workers keep their old tokens. |
| A backup holds all that was confirmed before it began. | recovery | It is taken under load while leaders fail. After the restore, every earlier line, verdict and output is there. |
| A damaged backup is refused. A failed backup replaces nothing. A backup holds no key or token. | recovery | Files are cut, flipped and stripped of members. A backup is tried with all nodes down. The bytes are searched. |
| A restore forgets what came later. Open jobs go on, nobody is blamed, and an older disk is refused. | recovery | Workers keep their traces through the restore. An old disk is then brought back. |
| Large inputs and outputs outlive lost disks. A node mends missing and rotten copies. | large jobs | Inputs of up to 48 MiB and outputs of up to 16 MiB pass through wipes of every node in turn. Copies are flipped and deleted. |
| A shared input is stored once. | large jobs | The files on a node are counted. |
| `drop` keeps lines, verdicts, evidence and what other batches need. | large jobs | A batch is dropped, and each node is wiped in turn. Its download fails and says why. Its twin's succeeds. |
| A lab's own program is pinned, durable, disputed and proved like the built-in one. | port your model | One C program runs as WebAssembly and as native code, in two versions, with cheats. A plain build is the reference. |
| A failing program ends unresolved, with its reason and no blame. A batch that only fails stops early. | port your model | Programs return an error, trap, loop and use too much memory. |
| `program check` finds hidden state. | port your model | It passes a sound program and fails one with a hidden counter. |
| A module has no files, network, clock or randomness. | port your model | A module that reads the clock is refused. The other calls are not tried. |
| Only an operator adds native code, and only machines that allow it run it. | threat model | A submitter is refused. A plain worker vouches for no native job. |
| A worker with a lost or old disk enrols again and is not blamed. | CLI, protocol | Workers are killed, paused, cut off, wiped and rolled back under load. |
| A worker drains on SIGTERM and exits 0. | large jobs | It is signalled with jobs under way. |
| Workers free a trace once its job closes. | design | Their trace folders must become empty. |
| A worker gets only jobs that fit its memory limit. | large jobs | A batch that fits no machine waits, and others pass it. The disk limit is not tried. |
| `/livez`, `/readyz` and `/metrics` answer as described. | runbook | They are asked with and without a token, and on a cut-off node. |
| The built-in model gives the published digests. | ocean model | The smaller published vectors are run. |
| `sweep` makes a job for each combination. | help | One sweep is compared with the expected names. |
| `wait` sits out an outage. | help | Every node is killed while it waits. |
| An honest worker may show as suspect on a full disk, or briefly as offline, and is not blamed. | runbook | The recorded lists of workers are read by hand. |
| A higher priority goes first. | help | A later batch of higher priority must end first. |

## Not checked

| promise | source | why not |
| --- | --- | --- |
| A worker cannot choose its jobs, or learn its partner, another root or the job's name. | design, threat model | It needs a hostile worker that speaks the protocol. The public schema has no such fields. |
| Forged, late or repeated messages count as lost. A forged fingerprint frames nobody. Stale attempts and terms are fenced. | design, protocol | The binary's cheats cannot forge messages. Only the effects of real delays and losses are seen. |
| A worker cannot read other jobs' blobs. Requests, rates and connections are bounded. | threat model | It needs a hostile worker or a flood. |
| The odds for colluders, stretch checks and spot checks. | threat model | They need far larger samples. |
| Suspicion, probation and benching follow their formulas. Timeouts follow measured progress. | protocol, threat model | They are matters of timing. Only the absence of blame is checked. |
| A queued attempt that awaits its turn is not raced. A busy machine seconds a replay. | protocol | A job's story shows neither queues nor progress. |
| A job is unresolved after 64 attempts. | protocol | No run loses that many. |
| Every dispute resumes at its round, with 6,000 open through a crash. | design, README | The project's own drill measures it. The check has up to a few hundred open. |
| A restarted worker resumes from its checkpoint. Runs may last days, and states may reach 1 GiB. | large jobs | The runs and states here are small. |
| Blobs can live in a bucket. Transfers resume. Dropped space comes back. A scrub finds rot. | large jobs | It needs an S3 server, or hours. |
| A failed fsync stops the node. | recovery | No fsync is made to fail. |
| After a lost majority with a survivor that lags, only what the lost disks held is gone. | recovery | The survivors here are up to date. |
| A native program gives up files and sockets. NaN bits are made the same. A lab's declared sums give drift. | port your model | The check's program does none of these. |
| Upgrades, service files, alerts, logs, other platforms, the dashboard, the Python package and the demo. | runbook, README | They do not bear on results under faults. The project's own tests are left to cover them. |
| The figures for speed, memory and scale, fair share, and the comparison with BOINC. | README, performance | They are measurements, and need a quiet machine. |
