# Journal

Each file is one design decision: the problem and how we knew of it, the options with their numbers and commits, and why
one won. What failed stays in. The tables below give each decision with the figure that decided it. "By argument" means that only the winner was built.

If you have ten minutes, read [the commitment](commitment.md), [the draw](draw.md), [delivery from the root](delivery.md) and [the vote gate](vote-gate.md).
[bugs/](bugs/README.md) has the ten commonest causes, an index, and one file for each bug since 7d183a9: who found it, its cause, its fix, its test, its cost, and the attempt to break the fix.
[Replaced decisions](#replaced-decisions) and [logs of runs and reviews](#runs-and-reviews) are listed at the end.

## The game

| decision | what decided it |
| --- | --- |
| [The night's ratio is the number that judges us](main-job.md) | The baseline, 1a6bec6, had a ratio of 2.3 to 2.6. |
| [A dispute follows the leftmost difference, five levels in a round](dispute-game.md) | 4 rounds for 200,000 steps, against 19. |
| [Commit in two tiers: fingerprints of all states, digests of a few](commitment.md) | 1.04 times a bare run, against 2.71 for a SHA-256 of every state. |
| [The fingerprint is made of AES rounds](fingerprint.md) | 1.037 against 1.076 for XXH3, and it missed none of 4.7 million accidents. |
| [Tell drift from a fault by declared sums](drift.md) | It costs 4 bytes a step. A tolerance would hide flipped bits. |
| [Two machines that drift alike where nobody looks are a limit](drifting-alike.md) | By argument. The only full fix, a replay of every job, has a ratio of 5.02. |
| [A job says what it wants](wants.md) | One rule in place of ten, with the same store after every recorded entry. |
| [Only the game writes a job](one-writer.md) | Events, effects, phases and the reasons of a recall, with the same store. |
| [The record holds reasons](the-stored-record.md) | A job has 6 booleans where it had 22, through one conversion. What differs on purpose, and what was not worth merging. |
| [Judge a silent worker from its outline](absence.md) | No job of 1,600 needed a trusted replay, where 63% had. |
| [A failure is a result](failures.md) | 100 failing jobs took no trusted replay, where they took 100. |
| [A state with files is the digest of a tree of chunks](files.md) | 128 MiB of untouched files add 1% to the evidence. |
| [Deliver an executable's output from the root](delivery.md) | The nodes write 12.5 MB for a job, against 132. |
| [A checker runs pieces side by side, from hints](hints.md) | 100 jobs on an idle fleet take 1.38 run times, against 2.07 (simulated). |
| [The first delivers while it is checked](early-delivery.md) | The worst of 20 such batches takes 2.07 without hints, against 2.51. |
| [Both sides sign first, and then send one state between them](one-state.md) | A dispute moves one state over both links, which took 32 s for a model of 4 GiB. Its verdict took 708 s, against a target of 600. The hard nights gain nothing. |
| [A worker stops at the disputed step](where-a-large-dispute-goes.md) | Four of the seven steps that a worker took again came after the lie. The time of a verdict at 4 GiB was not measured again. |
| [The quicker link sends an output, or a dispute's state](quicker-link.md) | A machine at 2 Mbit/s no longer doubles a batch's time. `thin_uplinks` takes 2.16, against 2.71 (simulated). |
| [Which quick reactions pay](quick-reactions.md) | A check beside a dispute with a convict gained 0.19 on `thin_uplinks`, and was taken back, since cheats got its runs. Five other reactions gained 0.08 or less (simulated). |
| [The lab waits for a machine that has left a dispute](leaving-a-dispute.md) | An old fault, and no regression: the simulated large night had a mean of 1.59. It has 1.45, now that such a machine is bypassed. |
| [A small batch's last checks are dealt](dealing.md) | 36 jobs on 12 slots have a ratio of 1.01, against 1.17 (simulated), with a proof of 2*s*. |
| [A step function has short stretches at both ends](checks-before-acceptance.md) | The referee takes 128 steps of a night's job, against 639. |
| [A job runs to its exit, and a state's place decides its stretch](run-to-the-exit.md) | 2 rounds whatever the bound, against 5 to 9. |
| [The accused searches for hidden state](hidden-state.md) | A verdict costs the referee one step, and not more than a whole run. |
| [A job keeps only the builds that every node can run](builds-that-disagree.md) | A liar could otherwise escape by naming another build. |
| [Recall the results of an exposed worker](recall.md) | 0.065 wrong outputs were left for each exposed lie. |
| [A party that loses a gamble is in doubt for 2,500 results](doubt.md) | Ten parties lose at most 13 gambles in a night, at about the old cost. |
| [The recalls of earlier nights take idle slots](idle-recalls.md) | 24 of 398 old results ran beside the new batch, where all had. |
| [Name a silent liar from the marks that came with its root](silent-liars.md) | An executable pays 5 bytes a step. Step functions would pay 64 GB a night, and do not. |
| [A machine that cannot repeat its step says so](retake.md) | A flipped bit is a verdict with no upload. |
| [Evidence may carry the inputs, and leave the state to be rebuilt](small-evidence.md) | For a state of 1 GiB it has 3.2 MB, against 1.46 GB. It is not the default, since cheats can make it fail. |
| [A job owes a liar an opponent, however it has ended](owed-opponents.md) | The replay is put off, and not given up. |
| [A worker that evades a dispute gets no new work](evasive-workers.md) | A silent liar adds fewer results that must be recalled. |
| [A recall has three reasons, and can be blocked](recall-reasons.md) | A rotted input held another lab's batch for over a minute, and now for 1.2 s. |
| [A cancel does not give up a recall](cancel-and-recalls.md) | `wait` exited 0 on results that an exposed liar had vouched for. |
| [A reinstatement says nothing for the past](reinstating.md) | It gave up a convicted colluder's recalls, and nine forged outputs stayed. |
| [Doubt passes down a chain of nights, and survives a drop](chains.md) | All 24 wrong results got an alarm, where 16 had none. |
| [The rules of one run are a package of their own](game.md) | 852 lines to read, and the same 1,340 ledgers from the same seeds. |
| [One table says what a finding costs](trust-table.md) | 14 rows, and the same 1,340 ledgers. |
| [One file says who took a root's steps](who-took-the-steps.md) | A new search failed in 40 of 49 cases, and now in none. |
| [A drift marks its worker for a number of results](drift-marks.md) | A fifth of the night takes 1.12 times the ideal, against 1.41. |
| [Suspension only on a verdict](suspension.md) | The same wrong outputs in 25 attacks. A replay for every doubted owner lost, at a ratio of 1.44. |
| [A new key does not inherit attempts](key-changes.md) | Without the rule, a stolen token gets an honest root refuted. |

## Who runs what

| decision | what decided it |
| --- | --- |
| [Pair blind: the second run starts after the first root](blind-pairing.md) | 56 min 28 s against 57 min 8 s, for a large batch. |
| [The ledger draws the checker, from the best half of the weight](draw.md) | A proof of 2*s*, where an attack on the old scheduler won 488 of 489. |
| [A missed draw must be made up for](second-draws.md) | It holds colluders to *p* / (1 - *p*), where every other rule gave them certainty. |
| [Only the operator raises a weight](weights.md) | By argument, and 30,000 random moves by workers raise none. |
| [A new owner needs a size](required-sizes.md) | By argument: many small owners with no size could win every draw. |
| [One deadline for each run, and a late run goes on](deadlines.md) | 50 short jobs behind a large batch took 5.9 s, against 17. |
| [A leg is a job](legs.md) | Five-day runs on 100 simulated slots have a ratio of 1.055. |
| [Treat a job that cannot afford a mishap as one of the last](critical-jobs.md) | A tenth of the large night takes 1.32 to 1.38 times the ideal, where it did not end in 2.36. |
| [Tell a machine's speed from a job's length](learning-lengths.md) | With the next, a simulated fleet of unlike speeds takes 1.51 times its limit, against 1.81. |
| [Give an idle trusted machine the job that would end last](spare-trusted-slots.md) | The simulated night with thin uplinks takes 1.74 times its limit, against 2.33 without it. |
| [Offer the next job, and grant it later](offers.md) | A simulated batch with large inputs has a ratio of 1.12, against 1.31. |
| [Keep the parties that are beyond doubt for first runs](starters-beyond-doubt.md) | With most parties in doubt, 94 jobs of 300 need a third run, against 140. |
| [Finish a lost run, and do not repeat it](finishing.md) | A lost run costs the trusted workers half as much. |
| [Cuts and trusted spans were sized, and not built](spans.md) | They would take 0.05 off two hard nights that miss their targets by 0.25 and 0.35 (simulated). |
| [Twins and drawn spans were built, and not kept](twins.md) | They gain nothing on the hard nights, and 0.3 for a batch that is smaller than its fleet (simulated). |
| [Tell a long job from a slow machine by the pace of its steps](long-or-slow.md) | A batch with one machine that crawled took 2.8 runs, against 6. |
| [Deadlines for runs of unknown length](unknown-lengths.md) | With the bound as the deadline, one staller held a batch for over a day. Stalling volunteers hold a job of 10 s for 4 minutes at worst. |
| [Each owner has a budget](budgets.md) | It limits a party to about 1% of its size in trusted work. |
| [Suspicion counts once for each outage](suspicion.md) | A server that had been down made 1,004 runs in 8 hours, against 1. |
| [Wait 30 s for an answer](answer-timeouts.md) | 3 storms of 3 passed, where a cleverer and shorter wait failed 5 of 6. |
| [Go round a late answer, and keep its question open](vanished-workers.md) | Trusted replays fell from 7 to 10% of results to 4%. |
| [Our own outage never counts against a worker](outages.md) | A stopped bucket had sent 469 of 600 jobs to trusted replay. |
| [A worker's queue is measured in time](fetching-ahead.md) | By argument: no fixed depth suits runs of 0.25 s and of 18 minutes. |
| [Ask in one place whether a job fits, and keep room for large ones](fit.md) | Batches of uneven sizes no longer wait beside workers that have room. |
| [Leave the second wave free for checks](first-checks.md) | The first result comes after 2 runs, and not 4. |
| [Slow volunteers may take checks](volunteers.md) | With 40% invited, the worst ratio fell from 1.19 to 1.12. |
| [`status` advises on sizes by confirmed work](undeclared-sizes.md) | Advice by claims named an attacker first, in every night. |
| [Bench a machine that drifts, by its last 16 runs](benching.md) | One that drifts on a fifth of its runs is never benched, where it was twice. |
| [Pause a batch whose random sample all fails](pausing.md) | One bad value in 20 had ended all 40,000 jobs. It now pauses once in 10^26. |
| [A batch's deadline counts the leaders' time](batch-deadlines.md) | A stepped clock had ended 119 jobs early. |
| [Bound the open jobs, and keep only the rules that earn their place](scheduler-costs.md) | Latency fell from 19 s to 6. Of 17 rules, one could go. |
| [A job of several cores runs on any worker](cores.md) | No party drops out of a draw, and nights of such jobs take 1.02 to 1.10 times the ideal. |

## Programs

| decision | what decided it |
| --- | --- |
| [Native code runs in a jail with no system calls](jail.md) | Native speed, where WebAssembly took 4.5 times as long. |
| [Every program is loaded in a confined child](confined-child.md) | One planted bug had stopped all three nodes. The child adds 4 ms to a run. |
| [The child does a whole run, and not one step](programs.md) | An exchange costs as much as 100 small steps. |
| [A step function makes its fingerprints inside the jail](step-functions.md) | The calm night had 1.13. A stop at each step would give 20. |
| [An unmodified model's state is its whole process](unmodified-models.md) | 19 s against 103 s for restart segments. |
| [Count a function's calls with a stub](counting-calls.md) | 1.98 s against 15 s for a breakpoint. |
| [Cut steps with a few meters, and a translator behind them](automatic-steps.md) | 1.08 for MITgcm, against 1.76 for counting every block. |
| [A slow step goes on in translation](slow-steps.md) | Time cannot tell a slow host from a program that passes no meter, but a count of the rest can. |
| [Clear nothing between steps, and check a golden trace](same-everywhere.md) | One Fortran program had given three answers, by the length of its steps. |
| [Replace approximate instructions](approximate-instructions.md) | A liar was convicted in 8 disputes of 8, where it had got 20 drifts. |
| [An unknown system call fails the job by name](system-calls.md) | A faked error had made `qsort` give another sum, which was accepted. |
| [The jail's kernel has Linux's objects, and an explicit encoding](kernel-objects.md) | No root changed through the split. The tables take 283 bytes against 916, and half the time to save. |
| [Random calls are compared with Linux](random-calls.md) | Testers found the jail's differences one at a time. |
| [A private page that is in doubt is closed](private-mappings.md) | Each of two guesses gave a wrong result in silence. |
| [A thread's large stack counts only as it grows](large-stacks.md) | So `OMP_STACKSIZE` can travel. The first version let a `read` pass the limit on memory. |
| [A job that has far exceeded a deadline fails by name](deadlines.md) | The excess that passes in silence is about a quarter of what it was. |
| [A job runs as on a very fast machine](watchdogs.md) | Why `timeout` comes late, and must not come early. |
| [The clock jumps only when nothing else can happen](when-the-clock-jumps.md) | A probe takes 20 ns, against 11,000. |
| [The clock ticks when it is read](clock.md) | By argument: every other clock depends on the host or on the steps. |
| [Threads take turns, and switch inside the process](threads.md) | 3.0 s against 41.4 s when the parent switches them. |
| [Bind functions at loading, unless a library needs them bound as at home](lazy-binding.md) | Always lazily, a model that prints 19.9 at home printed 24.1. |
| [A process is told about itself from the job's state](questions-about-oneself.md) | Intel's runtime, MKL and Node.js run, and no root moved for the new state. |
| [Processes take turns, and stay on one core while they make calls](processes.md) | 300 processes take 1.0 s, against 2.1 s when free to move. |
| [Ranks run in parallel, and meet at standstills](lanes.md) | LAMMPS on four ranks takes 1.27 times native, with the same states on any number of cores. |
| [Our own MPI of one rank, under the real names](one-rank-of-mpi.md) | 64 system calls, against 14,900 with 105 sockets. |
| [An MPI of many ranks, with few system calls](mpi-library.md) | Three calls in place of six for each iteration of MITgcm's solver. |
| [A standstill fetches the sends that MPI holds back](held-sends.md) | A rank that sleeps after `MPI_Isend` no longer keeps its receiver waiting. |
| [Intercommunicators, and windows that the target serves](one-sided.md) | XIOS 2 and 3 run, with no change to the jail. |
| [What an exchange costs](cost-of-an-exchange.md) | miniWeather takes 1.30 times native on four ranks, and MITgcm's small gyre 2.5 to 3.4. |
| [One call for a halo whose receives are posted first](posted-halos.md) | ROMS makes 95,000 exchanges in place of 232,000. |
| [Shared rings and parallel OpenMP are left out](rings-and-parallel-threads.md) | Rings would bring MITgcm from 2.8 to 1.26 times native, and give a job a fine clock. |
| [Generated code runs on sealed pages](generated-code.md) | Seals are no part of a state, and one rule keeps every copy true. numba, JAX, PyTorch and Julia run. |
| [Meters in generated code, and a trial that warms up](meters-in-generated-code.md) | The kernel writes them into the state, so the check needs no new rule. |
| [Small writes are buffered inside the process](buffered-writes.md) | Only where a trial made many, and only while nothing could tell. |
| [The trial runs in the jail, and captures what is opened](capture.md) | NumPy had needed 17 flags, and now needs none. |
| [A job has the estimates of the lab's processor](the-labs-estimates.md) | GROMACS gives the trajectory that it gives at home, for a fifth more time. |
| [What became of the 18 known wrong results](wrong-results.md) | Most that remain look exactly like a command that is right. |
| [The comparison passes a model that writes its path, memory or times](false-alarms.md) | It had refused the right outputs of MOM6, ROMS and Veros. |
| [A job is told only facts about the lab's machine](only-facts.md) | One guess about old outputs had caused three of six known wrong answers. |
| [Compare the jail with a run outside](comparing-outside.md) | No dispute can find a fault that every machine shares. |
| [Experiments find the cause of a difference](jail-trial.md) | The old rule passed a heat of 0.39 for 21.83. |
| [Zero freed memory and keep it](cost-of-real-programs.md) | NumPy took 13 s, against 31. |
| [Two processes, so that most code runs without the fault on `rdtsc`](time-stamp-counter.md) | The fault slowed all code by up to a quarter. |
| [Many system calls end a step](cost-of-system-calls.md) | SQLite's steps ran out of time, and were taken again in translation. |
| [Ask for huge pages](huge-pages.md) | Only 1 or 2 points, but never slower. |
| [Rewrite WebAssembly so that NaNs agree](nans.md) | It costs 8% of a step. Without it, x86 would blame ARM. |

## Workers

| decision | what decided it |
| --- | --- |
| [What 100,000 workers needed](very-large-fleet.md) | Not cheaper connections, but seven nodes, and no line in which every request stands. |
| [A large fleet is given a pace](herd.md) | Without it, 30,000 workers lost 111,020 streams in one batch. With it they lose none. |
| [A process deletes eight traces at a time](thread-limit.md) | A drill had died with 9,128 threads in `unlink`. |
| [A worker asks its cloud for notices, at an address that it is given](notices.md) | By argument. |
| [Trusted workers are rented by a script](trusted-on-demand.md) | By argument. 393 jobs had queued for three slots. |
| [A worker follows its cluster's version, by a key that is not on the nodes](following.md) | By argument. |
| [One stream, on which each side says how things stand](transport.md) | By argument. At 20% loss, 99% of answers arrive in 275 ms. |
| [Trace files are written over](tapes.md) | 1.0 ms for a trace, against 4.4 ms for a new file. |
| [Checkpoints go by the clock](checkpoints.md) | A run of a minute writes 4 MB, against 574. |
| [A slot does not wait for its trace to be synced](calm-night.md) | About one point of the calm night, which still misses its target. |
| [A large model is timed after it has filled its memory, and its stretches and checkpoints follow its size](large-states.md) | Hashing takes 1.9% of a run of 4 GiB, against 8.2%. |
| [New checkpoints are written over old ones](reused-checkpoints.md) | A restart loses an eighth of a run, against three quarters, with the same disk. |
| [Pace checkpoints by a state's true size](checkpoints-by-size.md) | Simulated nights with cheats take 0.14 to 0.24 less of their limit, since no answer begins at step 0. |
| [One snapshot moves a run to another machine](snapshots.md) | By argument. It holds 29 KB of leaves, against 1.6 MB of marks that could convict an heir. |
| [A bookmark lets a run resume](long-runs.md) | 300 of 300 restarted runs resumed. |
| [Limits on memory and disk follow from the job](worker-limits.md) | A slot with states of 256 MiB peaks at 1,100 MB, against 1,358. |
| [A run counts with its trial's peak, and is set aside when memory runs short](setting-aside.md) | A worker with 128 GB takes 28 runs of 4 GiB, against 18, and one with 8 GB takes one. |
| [A volunteer draws its own secret](invitations.md) | By argument: anybody with the invitation could take a name. |
| [A pause is free, and so is handing work back once for each result](handing-back.md) | By argument: a liar saves a quarter of a timeout, and gets no further draw. |
| [A worker is active, limited or barred](three-standings.md) | There had been eleven words. |
| [A removed worker keeps its record](removed-workers.md) | It costs 630 bytes. Deleting it would clear a conviction. |
| [Bound what each caller costs, and hang up on the heaviest](hostile-callers.md) | A hostile report took 171 MiB and 260 ms, and is now refused in 0.2 ms. |

## The record

| decision | what decided it |
| --- | --- |
| [The log holds facts, and the ledger decides](ledger.md) | By argument: a verdict and its effects are then one entry. |
| [hashicorp/raft, on Pebble](log-engine.md) | It catches up from an old disk, where two of four engines panic. |
| [A node that restarts does not vote until it knows how far the log went](vote-gate.md) | All four engines lost a confirmed write without this. |
| [A node's notes are joined, and never ordered by a clock](joining-notes.md) | Three patches to the order each moved the bug. |
| [Followers listen for the leader's hang-up](failover.md) | 25 ms from a crash to a confirmed write, with long timeouts. |
| [A node with a slow disk stands aside](slow-disks.md) | The median submit took 0.06 s, against 1.07. |
| [A node with a damaged ledger starts again empty](damaged-disks.md) | None of 1,593 flipped bits lost or changed data. |
| [The state is the snapshot](snapshots.md) | A restart takes 0.7 s with 1.7 million entries. |
| [A cluster grows by restarting every node](growing.md) | By argument. The pause was 2.7 s. |
| [Large bytes travel beside the log](blobs.md) | By argument: one state would hold up every command. |
| [A bucket has a new key for each write](bucket.md) | By argument: a late delete can then hit only the old copy. |
| [The log orders deleting and naming](clearing.md) | By argument: no clock then decides that a deletion is safe. |
| [Workers and labs use the bucket by signed URLs](signed-urls.md) | A node moves 221 MB of a night of 2,900, and none of its outputs. |
| [The store hashes an upload](who-checks-an-upload.md) | 0.015 s of a node's time for a GB, against 1.8 s for reading it. |
| [A node reads a large input in place, and tries it seldom](inputs-in-the-bucket.md) | 750 MB less, for an input of 100 MB. |
| [A site's cache is nginx](site-cache.md) | 40 workers that ask together cause one fetch. |
| [An output is sent from its trace](each-byte-once.md) | A worker hashes it 3 times and writes it once, against 9 and twice. |
| [A sample should not cost a volunteer a whole state](samples-of-large-states.md) (not built) | By arithmetic, 82 trusted core-hours against 75, and no state on a thin link. |
| [A piece is the unit of transfer, and not of storage](pieces.md) | A changed value sends 1% of a file. A GB costs the nodes 9.3 s, against 18. |
| [Workers stage before they are given jobs](staging.md) | On slow links, 120 workers start in 1.1 of the links' time. Every job had needed a replay. |
| [A wave grows with each worker that stages quickly](quick-turns.md) | Simulated, 1,000 workers have 5 MB after 2.4 s, against 10.6. The links need 1.8. |
| [A backup pins the blobs, in the ledger](backups.md) | A backup had lacked 116 of 122 blobs, and exited 0. |
| [`Apply` appends each receipt's statement](receipts.md) | It needs no recovery code, and cost 10 to 14% of the peak rate. |
| [The node lists a receipt's files when it is asked](batch-receipts.md) | Nothing changes in the log. 40,000 jobs take 83 MB, and 6 s to verify. |
| [Four format versions, each including those in it](format-versions.md) | An upgrade had suspended three honest owners. |
| [What a release stored opens in every later one](stored-data.md) | 200,000 jobs are converted in about 3 s. |
| [A restore says what it is](restore-says-what-it-is.md) | Guessing from addresses had left eight bugs open. |
| [Which tokens survive a restore](tokens-after-a-restore.md) | Three ways of merging lists had let dead tokens work. |
| [No timer says that a ledger is current](no-timer-says-current.md) | Old machines confirmed writes once 5 s had passed. |
| [Three faults stay, since two histories look alike](histories-that-look-alike.md) | By argument: a boot that takes a restore back, outcomes read while the bucket fails, and an alarm on one party's word. |
| [No log ever holds two versions](upgrades.md) | By argument: replicas could otherwise part in silence. |
| [Every write of a node asks one budget of disk](one-budget-of-disk.md) | One audit could stop all three nodes. |

## Speed

| decision | what decided it |
| --- | --- |
| [Commit less often while nobody waits](commit-interval.md) | 9.3 ms of processor time for a job, against 16.9. |
| [Wake a node less often](wake-ups.md) | 7.1 ms for a job, against 10.4. |
| [Brief jobs go out in groups](scale.md) | 6,702 jobs a second from 30,000 workers, against 3,081. |
| [Long work gives up the ledger's lock as it goes](short-holds.md) | A plan for 30,000 workers holds it for 16 ms at a time, in place of 386. |
| [The ledger keeps indexes, and reviews recalls only when that could change one](stalls-in-the-ledger.md) | The loss of an owner's 40 workers reads the pending recalls once, and not 40 times. |
| [Many batches stand in line, and share their rankings](many-batches.md) | 10,000 batches run as fast as one, and `status` takes the leader 20 ms. |
| [Labs share the fleet by fair queueing](lab-shares.md) | A lab with one batch gets half of the fleet beside one with eight, against a tenth. |
| [A new machine must outlive its owner's dead ones](crash-loops.md) | A machine that keeps dying under new names costs 4 to 8 extra runs, against 27 to 33, and is named. |
| [A small or urgent batch overtakes long runs](overtaking.md) | Beside a night of long runs, the worst of five small batches takes 3.6 times its limit, against 13. |
| [A batch of a few short jobs chooses its workers](choosing-workers.md) | The median of that figure falls from 4.25 to 3.2, in a simulator that now charges the referee's search. A lie still costs over 4, and five real nights show no gain. |
| [The last short jobs start first, and the queues drain](draining-queues.md) | A simulated batch of short runs ends 0.6 s over its ideal, in place of 1.4. |
| [The scheduler sees only views, and is three packages](scheduler-views.md) | It read 383 fields of records under the lock, and now reads none. |
| [The scheduler keeps totals and alarms](alarms.md) | 100,000 machines take 0.34 to 0.38 of a core, in place of 2.3 to 3. |
| [The draws of one command share one line](one-line-for-many-draws.md) | A draw among 1,000 parties takes 0.7 µs in place of 73, with the same odds. |
| [The leader's time for a job was not halved](leaders-time.md) | It is 3% to 20% above that of 7d183a9. No one cost is large. |
| [A slow leader does more in each plan](slow-leader.md) | With a log that takes up to 2 s, a simulated night falls from 2.73 times its ideal to 2.07. |
| [Readers share one view of the ledger](leaders-lock.md) | 30,000 workers keep 86% of the rate, against 76%. |
| [Limit malloc's arenas](history.md) | 849 MB after 800,000 jobs, against 1,189. |
| [Keep one constant of the built-in model in a register](model-alignment.md) | The linker had moved its speed by 7%. |
| [Keep the default TLS handshake](tls-handshake.md) | The best alternative saves a quarter of 1.08 ms. |
| [Walk a batch file's lines by hand](batch-files.md) | 111 ms for 40,000 lines, against 360. |
| [Ask a program for many sizes at once](state-sizes.md) | 40,000 jobs are submitted in 3.3 s, against 5.8. |
| [One answer to "may this output be used?"](usable.md) | Four copies of the rule, and three of "may a job be built on it?", had let recalled and alarmed outputs through. |
| [A submission does less for each job, on all cores](the-start-of-a-night.md) | 40,000 jobs are logged in 0.9 s, against 1.6. A million miss their aim of 6 s. To fetch the program meanwhile gained nothing. |
| [Every output is fetched and synced while the batch runs](the-end-of-a-night.md) | The download ends 1.2 s after 40,000 jobs, against 8.8, on three busy cores. |
| [Download outputs while the batch runs](early-download.md) | By argument: 400 GB take 53 minutes at 1 Gbit/s. |
| [Time a probe while the batch runs](drifting-hosts.md) | By argument: the hosts' speed moves by a third within minutes. |
| [Measure the target nights in miniature](miniatures.md) | With ample trusted slots, real runs had 1.081 and 1.070, and the simulator 1.072 and 1.071. |
| [Measure six hard nights, on machines that are slower than a core](hard-nights.md) | A seed of all six takes under four minutes of one host. |
| [Four writers save the outputs](saving-outputs.md) | 1.43 s for 40,000, against 2.04 with one. |

## Commands and clients

| decision | what decided it |
| --- | --- |
| [One command runs an ensemble](exec.md) | It had taken four commands and a batch file. |
| [A job reports what it asked for](what-a-job-asked.md) | By argument: the memo and the receipt had each guessed what matters. |
| [From `exec` to submission](from-exec-to-submission.md) | An xarray script went from 58 s to 21 s, and 6 s the next time. Only measurements are remembered. |
| [Short jobs of an executable](short-executables.md) | Three rules for large jobs applied to trivial ones. 1,500 members went from 43 s to 10 s. |
| [Members come from tables](tables-and-names.md) | 100,000 rows are submitted in 5.8 s, and going from 10 members to 12 runs 2 jobs, not 12. |
| [An output records the rest of its folder](the-folder-that-a-night-leaves.md) | Random chains of nights equal those in one native folder, where none of four had. |
| [A job carries the digests of its row](carried-cells.md) | Moved rows are refused with no cluster to ask, and with no request for each row. |
| [A night is told of the lab's edits](edits-between-nights.md) | By digests alone, 3 of 3 chains that staged a file again were wrong. Each job of a sweep now checks the edits itself. |
| [Many outputs are copied into one input](gathering.md) | A job gathers 10,000 members, and `--keep` drops the rest. |
| [Python drives the program](python-drives-the-binary.md) | One copy of the rules, for 30 ms a call. |
| [Variables in shells](variables-in-shells.md) | A bash script needs no flag, and still fails by name if it reads a setting that stayed at home. |
| [The programs that a trial never reaches](looking-ahead.md) | Each command of a script is started by itself. Letting the script run on would have sent data. |
| [No output is a link](links.md) | A link to what the job wrote comes back as a copy. |
| [Large software is a second blob](large-software.md) | A conda environment of 5 GiB runs, and a second program with it fetches nothing. |
| [The lab's machine shows through where an image has nothing](beside-an-image.md) | Four ways to a wrong or lost result with exit 0 had this one cause. |
| [A job gets the lab's session](the-labs-session.md) | A long model had used 1.0 for the lab's 2.5, and exited 0. |
| [No file is sent on a guess](no-guessed-files.md) | A guess had sent a file that nobody read or named. |
| [Clocks run forward](clocks-run-forward.md) | After a trial at 20:00, 29,200 of 40,000 jobs had begun before it. |
| [One name for one idea on the command line](fewer-commands.md) | 72 commands and 98 flags became 64 and 83, with the new ones. |
| [The client tries a second node after 300 ms](client.md) | A paused node costs `status` 0.3 s, and not a timeout. |
| [The dashboard runs on the viewer's machine](dashboard.md) | By argument. An open page costs the nodes 0.5% of a core. |
| [Where a batch's time goes](timeline.md) | Workers keep stopwatches, and each node logs a few kilobytes for a batch. |
| [The fleet's past is kept in every node's memory](fleet-chronicle.md) | The chart, and who is missing since when. |
| [The time left comes from the runs under way](time-left.md) | In a mixed batch the first estimate is 0.6 of the truth, where it was 9 times it. |
| [A running job's log is fetched only while somebody asks](live-logs.md) | Nothing is sent when nobody watches. A killed leader lost no line. |
| [A cancelled job that has not started ends when its turn comes](cancelling-one-job.md) | By argument: one flag, against an exception in every count. |
| [A lab is a prefix of a name](labs.md) | By argument: every record then says whose it is. |
| [The report is summed from the jobs' records](report-and-accounts.md) | 0.2 s for 40,000 jobs, and no extra writes. |
| [Work is paid in steps times the size of the state](accounts.md) | By argument: a worker can move neither. |
| [Metrics are read from the ledger](metrics.md) | A scrape each second takes 0.3% of the leader's time. |
| [`retry` is a call to the cluster](retry.md) | By argument: a program's name may stand for a newer version by then. |
| [Python fetches the CA, and checks it against the pin](python-pin.md) | By argument: its `ssl` cannot check a pin. |

## The code and its tests

| decision | what decided it |
| --- | --- |
| [The manual is by task, and the rules are apart](the-manual.md) | Users had 71,000 words in 37 pages, and now have about 14,000. |
| [Each part of a node declares what it needs](packages.md) | One package of 4,070 lines became parts of at most 1,200. |
| [Eight folders, and a test of their imports](floor-plan.md) | There had been 23 side by side. This entry also lists the old names that early entries use. |
| [Chunks and packs live together, and there is one kind of pack](one-kind-of-pack.md) | Without the worker's shared trace files, a load drill took 73 to 74 s of processor time, against 75 to 96. |
| [Remove what is doubled, and keep what users were promised](pruning.md) | We found only 228 lines to remove. The goal of 56,100 lines is missed. |
| [Where the lines of the ledger and the scheduler are](ledger-size.md) | They have 14,300, and 14 were doubled. To reach 9,700, eight features would have to go. |
| [A plain `go test` skips the long tests, and CI runs in lanes](test-time.md) | 262 s on two cores, with only Go and an empty build cache. |
| [CI runs in lanes, and no step waits for chance](the-gate.md) | It is bound by processor time, and not by steps that take turns. |
| [The gate waits long for a hang, and no test races with the node's replays](waiting-in-tests.md) | Short waits were only one cause of five. No cost that every test pays again was found. |
| [Test the rules with a matrix, transcripts and a simulator](simulator.md) | The simulator found 11 real bugs. |
| [One simulator, with the real planner](one-simulator.md) | Its first run showed 499 honest timeouts that neither old tool had. |
| [Play the large night at its full size](quick-simulator.md) | The lab's night takes 6 minutes in place of 15. The aim for the large one was missed. |
| [Search every order of moves on one job](search.md) | It finds all 17 bugs that we plant in the ledger. |
| [Mutate the rules, and read every survivor](mutations.md) | Six bugs that a review planted had passed every test. |
| [Prove a refactoring by replaying recorded entries](recorded-entries.md) | The recorded tests reach 94% of the ledger, against 71%. |
| [Find stalls by counting statements at two sizes](counting-work.md) | The three stalls grew 32 to 98 times with ten times the load, and sound code at most 13. |
| [`measure` starts its clusters with the check's code](measure-on-the-check.md) | By argument. |
| [Drills check a record of what clients saw](drills.md) | They caught all four planted bugs. |

## Replaced decisions

Each says at its top what replaced it, and why. Entries above that were replaced only in part say so too.

| decision | replaced by |
| --- | --- |
| [Pairing from a pool](pairing-pool.md), and then [tickets](tickets.md) | [the draw](draw.md) |
| [Trusted replays race stragglers](stragglers.md), [batches take turns](taking-turns.md), and then [one lease and one hedge](leases.md) | [one deadline](deadlines.md) |
| [Earned windows](windows.md) | [budgets](budgets.md) |
| [Probation](probation.md) | [doubt](doubt.md) |
| [An audit is a batch](audit-as-a-batch.md) | [three reasons for a recall](recall-reasons.md) |
| [Shared libraries](shared-libraries.md) | [step functions in the jail](step-functions.md) |

## Runs and reviews

These are logs, and not decisions. The figures of the present code are in [docs/performance.md](../docs/performance.md).

| | |
| --- | --- |
| **Timings** | [the night on 0.7.0](runs/the-night-on-0.7.0.md), [other orders at the end of a night](runs/orders-at-the-end.md), [the hard nights against a0b6ae58](runs/the-hard-nights-against-a0b6ae58.md), [the hard nights against ca890a20](runs/the-hard-nights-against-ca890a20.md), [the nights with the program fetched early](runs/the-night-with-an-early-program.md), [the large night at its true sizes](runs/the-large-night-at-true-sizes.md), [the night with shares](runs/the-night-with-shares.md), [a hundred thousand workers](runs/a-hundred-thousand-workers.md), [the heavy drills at full size](runs/drills-at-full-size.md), [the hard nights against 7e138947](runs/the-hard-nights-against-7e138947.md), [the night with offers, and a slow leader](runs/the-night-with-offers.md), [the hard nights, change by change](runs/hard-nights-by-change.md), [the night with both ends overlapped](runs/the-night-with-both-ends-overlapped.md), [the redesign against 810e1c4c](runs/the-redesign-against-810e1c4c.md), [the hard nights on 810e1c4c](runs/hard-nights-on-810e1c4c.md), [the night on 1,000 workers](runs/the-night-on-1000-workers.md), [the fixes up to bed5bf76](runs/cost-of-the-fixes-up-to-bed5bf76.md), [on 30e5ddbe](runs/timings-on-30e5ddbe.md), [the simulations at full size](runs/full-simulations.md), [on a726e658](runs/timings-on-a726e658.md), [where small nights lose their time](runs/where-small-nights-lose-time.md), [on 02144835](runs/a-fifth-of-the-night-on-02144835.md), [the nights with critical jobs](runs/nights-with-critical-jobs.md), [a fifth of the night on 2e23c59d](runs/a-fifth-of-the-night-on-2e23c59d.md), [the same on 87d1aa94](runs/a-fifth-of-the-night-on-87d1aa94.md), [the miniatures on f12b5150](runs/miniatures-on-f12b5150.md), [the first full nights](runs/first-full-nights.md), [separate machines](runs/separate-machines.md), [500 machines of a thousand](runs/a-thousand-machines.md), [the first real models](runs/first-real-models.md), [where the time goes at full size](runs/full-size.md), [figures from earlier versions](runs/earlier-figures.md) |
| **Faults** | [the drills of three stalls](runs/drills-of-the-stalls.md), [two panics](runs/two-panics-left.md), [failures that were never explained](runs/unexplained.md), [the first drills](runs/drills.md), [a rehearsal of long runs](runs/rehearsal.md), [the first release](runs/first-release.md), [the workloads on 00d50eb](runs/workloads-on-00d50eb.md) and [on 7528288](runs/workloads-on-7528288.md) |
| **Independent checks** | [the last check, on 78ee70ff](runs/promises-on-78ee70ff.md), [power cuts](runs/power-cuts.md), [of the new promises, on 164746fb](runs/promises-on-164746fb.md), [of the promises, on fb793558](runs/promises-on-fb793558.md), [of the tests that changed after 7e138947](runs/changed-tests-after-7e138947.md), [of the pages, blind](runs/blind-test-of-the-pages.md), [of the promises, on 3928275e](runs/promises-on-3928275e.md), [of the hard nights](runs/check-of-the-hard-nights.md), [of the ledger's indexes](runs/attack-on-the-ledgers-indexes.md), [of hard links across nights](runs/hard-links-and-modes-across-nights.md), [of late roots, wants and draws](runs/attacks-on-late-roots-and-wants.md), [of the promises, on f22bbd51](runs/promises-on-f22bbd51.md), [of the promises, on 73c1dd27](runs/promises-on-73c1dd27.md), [of the promises, on 88c8937c](runs/promises-on-88c8937c.md), [of the promises, whole, on 30e5ddbe](runs/promises-on-30e5ddbe.md), [of the fixes after 9ac44aa7](runs/tester-after-9ac44aa7.md), [of the promises, on fe8e7298](runs/promises-on-fe8e7298.md), [of legs, hints and ranks](runs/promises-of-legs-and-ranks.md), [of finishes, heirs and silent liars](runs/promises-of-lost-runs.md), [of pieces, signed URLs and staging](runs/promises-of-transfers.md), [of upgrades, restores and drift marks, on a2a4ec0](runs/promises-on-a2a4ec0.md), [of the promises, on 7528288](runs/promises-on-7528288.md), [on 50c21cc](runs/promises-on-50c21cc.md), [on 649606f](runs/promises-on-649606f.md), [on 00d50eb](runs/promises-on-00d50eb.md), [on b785609](runs/promises-on-b785609.md), [on ace4183](runs/promises-on-ace4183.md), [on 075dfb68](runs/promises-of-the-last-round.md), [on 3e35aad](runs/final-check.md) and [before](runs/independent-check.md), with [the first list of them](runs/promises.md) and [misleading answers that it found](runs/silent-answers.md); [of the tests that changed](runs/changed-tests.md), and [of those that had been weakened](runs/weakened-tests.md); [of ordinary programs](runs/strangers-programs.md); [of the README, by a newcomer](runs/newcomer-trial.md), [of the manual](runs/a-newcomer-reads-the-manual.md), [of it again, and of workers that follow](runs/a-reader-tries-the-manual-and-follow.md), [of the rewritten manual and its recoveries](runs/a-trial-of-the-rewritten-manual.md), [of ranks and ensembles, as a lab uses them](runs/a-lab-tries-ranks-and-ensembles.md) |
| **Tests that changed** | after [a0b6ae58](runs/changed-tests-after-a0b6ae58.md), [ca890a20](runs/changed-tests-after-ca890a20.md), [810e1c4c, with the gate](runs/changed-tests-after-810e1c4c.md), [88c8937c](runs/changed-tests-after-88c8937c.md), [759394f8](runs/changed-tests-after-759394f8.md), [4f5eb723](runs/changed-tests-after-4f5eb723.md), [6db983a2](runs/changed-tests-after-6db983a2.md), [9ac44aa7](runs/changed-tests-after-9ac44aa7.md) and [f22bbd51](runs/changed-tests-after-f22bbd51.md) |
| **Attacks on the fixes after f12b5150** | [on `exec` and the jail](runs/attack-on-exec-and-the-jail.md), [on the changed tests](runs/changed-tests-after-f12b5150.md) |
| **Testers before f12b5150** | [of the core](runs/tester-core.md), [of the clients](runs/tester-clients.md), [of the operator's tools](runs/tester-operator.md); of the fixes to [blobs](runs/tester-blobs.md), [replication](runs/tester-replica.md) ([again](runs/tester-replica2.md)), [scheduling](runs/tester-break-liveness.md) and [the jail](runs/tester-break-jail.md). A second set tested [the core](runs/tester-core2.md), [the clients](runs/tester-clients2.md) and [the operator's tools](runs/tester-operator2.md) at ace4183. The files `runs/changed-tests-*.md` list each change to a test, with its check. Another tester attacked [the fixes to the ledger](runs/tester-break-ledger2.md), and [one more](runs/tester-break-ledger3.md) the last of them. Two more attacked the fixes to the lab's commands, [one](runs/tester-break-client2.md) after [the other](runs/tester-break-client3.md). Two more attacked [those to storage](runs/tester-break-storage2.md) ([again](runs/tester-break-storage3.md), [a third time](runs/tester-break-storage4.md) and [a fourth](runs/tester-break-storage6.md)). A third set tested [the core](runs/tester-core3.md), [the clients](runs/tester-clients3.md) and [the operator's tools](runs/tester-operator3.md) at 00d50eb. Others attacked the fixes that followed: to [blame](runs/tester-break-blame.md), the ledger ([1](runs/tester-break-ledger4.md), [2](runs/tester-break-ledger6.md), [3](runs/tester-break-last7.md), [4](runs/tester-break-last8.md)), the jail ([1](runs/tester-break-jail4.md), [2](runs/tester-break-jail6.md), [3](runs/tester-break-jail8.md), [4](runs/tester-break-verify8.md)) and the clients ([1](runs/tester-break-client6.md), [2](runs/tester-break-client7.md)). A fourth set tested [the core](runs/tester-core4.md), [the clients](runs/tester-clients4.md) and [the operator's tools](runs/tester-operator4.md) at 50c21cc. Others attacked the fixes that followed: to [storage](runs/tester-break-storage8.md), [the jail](runs/tester-break-jail8.md), [`exec`](runs/tester-break-client8.md) and [`verify`](runs/tester-break-verify8.md). |
| **Attacks and reviews** | [six attacks together](runs/attacks-together.md), [programs that would convict honest workers](runs/tester-break-steps.md), [of the protocol](runs/review.md), [of the jail](runs/jail-review.md), [of the jail again and of receipts](runs/second-jail-review.md), [of the old scheduler](runs/attacks.md), [of the draw](runs/attacking-the-draw.md), [of the draw again](runs/second-attack.md), [of parts and shares](runs/attack-on-parts-and-shares.md), [of the changes after a0b6ae58](runs/attack-on-the-changes-after-a0b6ae58.md) |

## The commits that entries cite

Figures from the study that came before the code are marked as such, and have no commit.

A commit marked † is not in this repository. The commits between 1fffd0c and aa88f15 were lost with the machine that held them, and only their
final tree was saved, as aa88f15. Their figures are as we measured them, and the names still tell which figures come from the same code.
But those figures cannot be reproduced from history, and neither can the designs that were built and removed in that time.

We built every other commit that the journal cites. All of them build, except 3bf1ece, dc19bb6 and 4f563aa, which a rebase left with one line that names a
missing field, in `internal/dispatch/waits.go`. The entries on [resuming](long-runs.md) and [the rehearsal](runs/rehearsal.md) cite those, and b8ae899 is the next commit of that work that builds.
