# Tests that were made as strict as they had been

An independent tester has [checked these changes](#the-second-readers-verdict).

| test | change | seen to fail |
| --- | --- | --- |
| the kit's `d4_a_checker_starts_after_the_first_root` | The old rule [was wrong](promises-on-00d50eb.md#the-second-readers-verdict). A second run may now begin within 3 s of the first, but only if that one is marked late, every job of the batch has started, and a fault met its worker or a node in the minute before. After 3 s the old rule allowed any overlap. The new one wants a note on the first run, as a late one has, unless the scenario moves clocks. | With the old planted flaw, and two new ones in `spoil.py`. |
| the kit's `expect_a_copy_of_each` | It also fails if an object had no other copy at the moment of its deletion. | No. |
| `TestDisksSlowerThanTheLeadersLeaseStillCommit` | Raft's own heartbeats must be answered while the disks hang. In a second case no append times out, for which `tuning` has a new field. No lease runs, as before. | With heartbeats that wait behind appends. Only the new case failed. |
| `times_beyond_doubt` | It has its first model again, which calls `stat` itself. The cases that were added since stay. Calls by number are in `times_both_ways`. | Its reviewer saw three of these cases refused under the old rule. |
| `TestOwnersAreSuspendedOnceAVerdictShowsThatTheirRootWasNoDrift` | It is back, with [its rule](../bugs/sim-2-later-suspension.md), and keeps its replacement's checks of doubt and conviction. | Without the rule. |
| `TestPowerCutsWhileCheckpointsAreWrittenOverChangeNoRootAndNoAnswer` | New, after [the account](second-attack.md#what-was-tried-and-failed) of the lost one. In half of the runs, the cut after the commitment damages only checkpoints, so that answers are given. In 300 runs, 903 of 1,200 cuts undid a write over a checkpoint. After the last cut 708 of 1,200 answers were unavailable, and none was false. | With each of three checks of chunks taken out of `chunkfile.go`. |

With the new rule, D4 held in the record that had broken the old one, and in 482 cases of six scenarios that were played anew. One of those, `jumping_clocks_three`, was cut off before its end. `gamblers` broke B6, as checker-1 does.
The three with a bucket from `known.py`, one as its control, held with the stricter check.

`TestJobsOfUnknownLength`, `program.txtar` and the test of flaky-2 [had been mended already](changed-tests-restored.md), and checked.

## The scripts that were deleted from check/bugs

All 27 that were gone at 707707ae were played again as they last were. 23 printed `ok`. Those of times-1, break-final-1 and break-labs-3 could not tell, because their job is now refused by name, which their tests require.
That of break-last-ledger-1 could not tell, because its jobs now wait for a sound trusted worker.

Six are back, in `check/bugs/fixed`, and CI fails if one shows its bug. One that cannot tell is skipped, and says so. They were not played on the old code again.

| back again | what its other tests left out |
| --- | --- |
| blobs-7 | That the output is computed again. Its wait was raised from 90 s to 300, and is 90 again. |
| break-ledger3-3, break-steps-4, break-labs-2 | The way from a real worker or referee to the ledger. |
| break-labs-4 | That `exec` tells the jail of the descriptor. |
| break-last5-2 | A run with another copy of the configuration. |

| not needed | since its case is in |
| --- | --- |
| break-jail-2, break-jail3-3 | the script `session` |
| break-jail-3, break-jail-4 | `as_in_linux` |
| times-2, break-client3-3 | `times_both_ways` |
| times-1, break-final-1, break-labs-3 | `times_in_doubt` and `replaced_in_order`, which require the refusal |
| break-final-2, break-final-3, and break-client3-4, which went later and was not played | `times_beyond_doubt` |
| blobs-9, replica-10, break-client-2, break-client-3, break-last3-2, break-last4-2, break-last4-3, break-last5-1 | the tests in `cmd/twinstep` that their files name, on real processes |
| break-last-ledger-1, break-last-ledger-2 | three tests each of the ledger and of the simulator, which do not depend on the machine's speed. These were judged by their descriptions. |

## A sample of mutants

`testbed/mutate` tried 40 of the 512 mutants of the draw, the roster, `late.go` and packs, against only the tests of those packages and of the ledger. 30 were killed. A new test,
`TestAListingRefusesANameThatIsRepeatedOrOutOfOrder`, kills the first of the ten that survived. The other nine are [below](#the-nine-mutants-examined).

    internal/protocol/chunk/pack/files.go:223 add: `name <= l.last` is never true
    internal/protocol/ledger/late.go:14 wantsLateRuns: `!t.Parked(job.Spec)` is always true
    internal/protocol/roster/admission.go:60 Tested: `min(a.Failures, passesAfterDrift)` is always argument 1
    internal/protocol/chunk/pack/writer.go:73 Put: `w.places[d] = place{w.size, uint32(len(data))}` is skipped
    internal/protocol/roster/token.go:58 AddToken: `token.Role == pb.Role_ROLE_JOIN` is always true
    internal/protocol/roster/admission.go:85 Confirmed: `m.Vouched++` is skipped
    internal/protocol/roster/party.go:95 SetOwner: `c.GetParty() == ""` is always true
    internal/protocol/roster/standing.go:44 Standing: `m.Drifting()` is never true
    internal/protocol/chunk/pack/files.go:176 CheckOutput: `err == nil` is always true
    internal/protocol/chunk/pack/writer.go:70 Put: `ok` is never true

## The second reader's verdict

An independent tester, on d9bff624 and 3dc9a6f5.

| change | verdict |
| --- | --- |
| D4 | Sound. The old rule was wrong: the scheduler's `deserted` does not wait for the deadline. Of ten made-up records, it passed the three that it should, and refused the seven that each lacked one condition. It is stricter after 3 s, and looser before only for that case. The fault may also come up to 3 s after the grant, or at any time if clocks move. Where nodes fail every minute, the rule rests on the cluster's own note and on the batch having started. No scenario was played. |
| `expect_a_copy_of_each` | Stricter. It has now been seen to fail, for a last copy that was deleted and stored again, and to pass for a second copy. |
| `TestDisksSlowerThanTheLeadersLeaseStillCommit` | Stricter: it only gains a check and a case. Nodes keep the same timeout. It passed 10 times of 10 on an overloaded machine. |
| `times_beyond_doubt` | As strict as at first: it has lost no line of its first form but comments. It passes. |
| `TestOwnersAreSuspendedOnceAVerdictShowsThatTheirRootWasNoDrift` | Stricter than its first form. It fails with the rule taken out. |
| `TestPowerCutsWhileCheckpointsAreWrittenOverChangeNoRootAndNoAnswer` | Sound, and it gave the same counts twice. The lost test cannot be compared with it. It would not notice if every answer after the last cut were unavailable, which is allowed. |
| blobs-7, 300 s for 90 | **Looser, and the old limit was not wrong. Undone.** The script took 35 s on an overloaded machine, and at most 42 s with six at once on two cores. 30 s of that is a fixed wait. |
| the other five scripts that are back | They are byte for byte as they were, and all printed `ok`. |
| the scripts that are not needed | The scripts and tests that are named exist. Their cases were not compared. |
| the mutants | Not checked. |

## The nine mutants, examined

None pointed to a bug. New tests in `roster/admission_test.go` and `pack/writer_test.go` kill eight of them, by a run of `testbed/mutate`.
The one in `late.go` still has no test. By reading, it only lets a late run keep its slot while its job's input is lost.

An independent tester read the four new tests of 1b4eda76, and ran them. They change no existing test, and use no clock. The mutants were not run again.
