# The tests that changed after f12b5150

An independent check, by a model that wrote none of the changes, read every test, checker and CI step that lost a line between f12b5150 and
becad191. It asked whether each is as strict as before, or was changed for a behaviour that was meant to change. It mostly read. It ran 16 scripts
of `check/bugs/fixed`, one new test, and its own reproductions against both builds. It ran no simulation, planted bug or workload.

**Two changed tests hid a regression.** Both are fixed, and the check repeated its reproductions on the fixes.

| what changed | verdict |
| --- | --- |
| `verify-file-moved-to-like-name.sh`, and `--file` in `reviewer.txtar` | **Hid a regression.** `verify` refused the first case for a file that the lab had not moved. With every file moved it exited 0 for the output 0, where the published files give 3.1, and f12b5150 exits 2. Fixed in 9d45d5be. Four scripts now require the reason. |
| The cases that left `home_apart.txtar` | **Hid a regression** for programs that f12b5150 had added. Of 14 members, three were accepted with another answer after the upgrade, and one that had failed by name was accepted. Fixed in 12f8d9f3, with a test. Four members that were right now fail by name, until the program is added again. |
| 11 scripts that passed on any failure of `exec` | Weaker, since `exec` now refuses more. All passed for the right reason. Each now requires its reason, or the native answer. |
| Three deleted tests of lists of revocations | Weaker: no test restored a backup again after the first restore had revoked a token. The product was right. 3a99b242 tests it with a machine, a bucket and the operator's list. |
| Deleted tests of rivals | As strict, in layers. `judge_test.go` has ancestors, siblings and clocks, `rival_test.go` a one-way meeting, and five scripts have real processes. The old matrix of four kinships on running replicas, at 3 and 5 nodes, has no single successor. |
| Deleted tests of rehearsals and retired addresses | Meant. A rehearsal has its own CA, and one test gives it the real address, user, bucket and notes. `node-moves-back.sh` now checks that no write goes astray. |
| `TestNoMarkStopsARestoredCluster`, and the milestone of a wrong disk | Meant. A write in any other ledger now stops the node, and two tests say so. |
| `earlier-restore-stops-later-one-way.sh` | Meant. The earlier restore's node may now stop. Both later nodes must serve. |
| `start_wait_ms` of 1 in most cluster tests | As strict: the wait could only help them. Two tests, the drills and the scripts have a real wait. |
| `--clean-env`, `--include`, `--file` and `--may-lose` in tests of `exec` | Meant. The refusal without the flag is tested too. No old test gained `--jail-only` or `--may-differ` in place of a comparison. |
| Deleted tests of variables, guessed files and the calendar | Meant. The spellings moved to `capture/variables_test.go`, and the tests of origins to `ensemble/origin_test.go`. Jobs still begin in different seconds. |
| Private mappings in `rare_test.go` and `as_in_linux.txtar` | Meant. Two deeds that were right now fail by name, with three that were wrong. The changelog has the step. |
| The time in `verify-copy-or-mode.sh` | Dropped, as a stated limit. It was an open bug, and no test shows it now. |
| Suspension in the ledger's tests, and `colluders-exposed-in-another-lab.sh` | Meant: such owners are `doubted`. New tests hold them to replays and recalls, and the script still allows no wrong output. |
| Owners' sizes in tests and trials | As strict. The ratios are the same (4 to 128 and 3 to 96, beside 1 to 32). |
| The scripts' common preamble | Stricter: a fixed script that cannot tell now fails CI. Limits on commands and set-up are longer, and the waits that decide a verdict are the same. |
| The planted bugs | The same faults, in the files that they moved to. None was removed. |
| The simulator | Seeds and limits are the same. Machines that only drift now count as honest, which makes the ideal time and the colluders' bound stricter. |
| `measure/` | Stricter: `calm` allows a ratio of 1.05 for 1.10, and `night` 1.08 for 1.13. The promises ignore only `recalled` and `lost`, which may come and go. |
| `check/rules.py` | Stricter: the first rule now judges across a restore whose backup's time is known. |
| `kept_test.go` and `format_test.go` | As strict for releases. Nothing now fails if a version is released without being listed in `format.Releases`. |
| More tests marked long | CI still runs each. A plain `go test ./...` covers less. |
| `.ci/run`, `deploy/test`, `python/tests`, and the kernel's tests | New steps, required flags and new names. No check was removed. |
