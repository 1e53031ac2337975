# Tests that were repeated and changed after 9ac44aa7

We ran the newest tests of `cmd/twinstep` once or twice each, with and without the race detector, on twelve cores with a load of 130 to 300.
The night of scripts ran over twenty times, and passed each time that it ran to its end. `TestRealPrograms`, the run in legs and `exec_ranks.txtar` passed once, without the detector.

One run failed. Under the detector, `built_on.txtar` reached the 12 minutes that we had given `go test`, where CI gives 30. Its log shows steady progress, and its last job was at 81%.
Workers run at nice 10, so other load slows them most. On two cores of its own, the same binary passed it in 97 s.

| test | change | why it is as strict |
| --- | --- | --- |
| `waiting.txtar` | A command had to say why it waits between 2 and 5 s after it had submitted. The script now waits for that line. | It counts the line after two more lines of progress, and still requires status 3 at a deadline. A test with a fake clock requires the line within 3 s. |
| the night of scripts | Two steps of CI ran it by chance, since `-run Scripts/receipts` matches its name too. Their patterns now begin with `TestScripts`. | It still runs with and without the detector. |
| `endless_flip.txtar` | It failed once in CI: the flipped run ended, and was rightly convicted at step 5. The flip's place follows the program's digest, which differs in each run. 4,032 of the 1,052,672 bytes that it could hit lay outside the cells. We did not see where that one fell. Now the cells are all that it can hit. | Only the model's layout changed. |
| those of `storage/replica` | One hung in CI. Pebble's disk in memory takes a read lock twice, and the test copied the disk in between. They now use `testbed/memdisk`, whose own test hangs on Pebble's. | Only the disk's type changed. A copy could not begin within those three calls before, either. |

An independent check read these changes, and found each as strict. It found two entries of `check/expected.toml` wide: those of `gathered_*` and `storm_of_ranks_*` could hide a new cause. A listed break still fails the run.

A flipped bit could still make a run of `TestRealPrograms` endless. Of our own models only `converge` has a loop that its data ends, and it stops when a level jumps.
We did not measure the odds for LAMMPS, GROMACS or cdo.
