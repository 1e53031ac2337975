# Every change to an existing test since 50c21cca

An independent tester read each line that was removed from or changed in a test, a script, a rig or the kit, up to 77905ae9. They also read the commits that changed tests which are newer than 50c21cca, since one diff does not show those.

**No limit, seed, workload or control of 50c21cca is lost.** `.ci/run`, the drills and the measurements are unchanged.

## Cases that were lost, and are back

| what was lost | now |
| --- | --- |
| The case of `TestKnownBugAnImageFromBeforeARestoreServesIfThereIsNoBucket` had no restart. Its successor gained one with the fix of break-storage8-2, and so no longer showed the image the mark of the write itself. | `TestAnImageFromBeforeARestoreStopsForACaller...` has none again. `TestARestartDoesNotTakeTheProof...` has it. |
| When the fix of guessed-link was undone, a case that still passes went into a test that is expected to fail: every member updates its file. | `TestEveryMemberCanUpdateItsFileThoughAGuessedOneIsBehindALink` |
| `fixed/break-client8-3.sh` was made stricter by dropping the batch. But it lost the case of a batch that is kept, and now allows exit 0 with a right output. | Its first form is `fixed/break-client8-3-kept.sh`, byte for byte. |

All three pass.

## Cases that no longer hold

Each follows from a fix, and was already recorded.

- A private page that was once writable misses what a shared one stores. Its case is now expected to fail. Member 7 of `home_apart` is refused. See [the jail's list](changed-tests-jail7.md).
- A node no longer corrects an address that it never had, so Python's rig makes a real move. A backup no longer replaces a file of an unknown history. See [that list](changed-tests-lineage.md).

## Waits that were added

- The test of the metrics waits for `/readyz`. So it no longer requires that a node is ready at the moment that its batch ends.
- The test of a colluder's later name lets an hour pass, and has the leader take up the backlog. It never passed without, and now wants a blocked recall.

## As strict as before

- Ten scripts of open bugs are in `fixed/`. Nine are byte for byte the same, and `break-jail-2.sh` has gained a control. Six names are used again for what is left of their bugs.
- The two assertions on `startedSince` are made on running nodes.
- Tests that lost `known.Failing` keep their assertions. `peakMemory` keeps its limit, and still fails if it measures nothing.
- `statements.jsonl` differs only in the format's number. Seven lines of the corpus differ only in their last field, the root. That those roots are right was not checked.
- `check/hosts.py` leaves out `found_by` only for a build that does not know it.
- `guessed-link.sh` is as on 50c21cca again. Its variant with a large file showed the same open bug, and was not brought back.
- `fixed/operator4-1.sh`, `-2.sh` and `-8.sh` read a batch's name as JSON, and require all that they did.

## A second reading

Another independent tester read the changes to tests in f4b78dbc, 853b9d47, 0a9f26e2 and 7528288e. **None makes a test less strict.**

- f4b78dbc: the test of an image runs with and without the restart, with the same assertions. The case of the updated file has the commands of the one that is expected to fail. `break-client8-3-kept.sh` is the script of d5cde676, byte for byte.
- 853b9d47: only the reading of the name changes. The three scripts pass on 7528288e. `operator4-1.sh` now ends at the refusal of night 3, which it allows, before it reads a name.
- 0a9f26e2: the script `reviewer` only gains a case, which requires exit 2 and the name that is left.
- 7528288e: `core4-6.sh` moves to `fixed/` unchanged, and passes. Like all scripts there, it runs only with `TWINSTEP_THOROUGH`, and the commit adds no other test of the sync.
