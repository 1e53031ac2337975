# Limits of the jail that remain

Ids: known-7, known-18, known-35
State: open, in part
Found by: the review of 7d183a9, of the known issues

## How it showed

These were only read. A model can get other last digits than at home (known-7). There are smaller silent differences (known-18). No
Intel processor has run the jail (known-35).

## Cause

The jail is one made-up machine, with one core of x86-64-v3, and the lab's is another.

## Fix

**known-7.** A difference with no known cause now stops `exec` (jail-3). Equal digits are not possible: two native runs differ between
a processor with AVX-512 and one without, and all workers must agree. The same goes for `rcpss`: the jail gives `0x1.555556p-2` for a third, and the processor at hand `0x1.555p-2`.
To give each lab its own processor's digits, every worker would have to emulate that processor.

**known-18.** A file named `stdout` is no longer mixed with the stream (jail-15), and a thread's overflow faults (jail-7). Files then still
had no modes, our x87 functions raise no underflow, and a short table in assembly code can be rewritten. No attempt was made at those.
Failing each `chmod` by name would turn away every program that copies a file with its mode.

Files have modes now: the lab's own in its folder, those that a job makes, and those that `chmod` gives (`kernel/modes.go`). `open` and `access` heed them, unless the lab is root. A directory's is only shown.
Workers learn the unusual modes of the lab's files, and whether it is root.

A given file is now executable if the lab's is, which its pack records. And `chmod` changes the ctime of a file that the job has not written.

What is left has no one right answer. A `--file` stands for a copy that the lab would make, and the rest of its mode and its ctime depend on how and when it would make it. To make it read-only would
turn away a model that updates a restart file from a read-only archive. A ctime in a pack would keep any copy from bringing a lost input back (clients-15). The lab's own files could have
their true ctimes, but those would then seem later than such a copy's, which at home is the latest. So for both, the ctime is the time of the contents.

Two attempts were then built and run, and neither was kept:

- The lab's files had their true ctimes. A model that compares two of those was right. But with the later one given by `--file`, it took the earlier for the later, which it does not today.
  Nor can a job fail for asking, since every `stat` returns the ctime and the mode.
- A file that is given at its own path had the mode that the trial saw there. A model then got 444 as at home, where it gets 644 today. But `chmod` changes neither size nor time, so by the code a file
  that the lab has made writable since the trial would stay read-only. That is a new silent difference. The mode would have to travel with each given file.

That was built and run last, for the command line and a user who is not root: a pack said that a file is read-only. A model that updates its `restart`, given from an archive with the mode 444, was then denied, where today it succeeds.
At home it is denied after `cp` to a new name, and succeeds after `cp` over last night's file. So neither answer is right for every lab, and the new one turns away what works. It was not kept.

**known-35.** No Intel processor was at hand. `TestKeptBuilds` is the test to run on one. A difference in a flag or an instruction that
the checking translation knows now blames nobody (jail-10). That now holds for step functions too.

At first it did not know the x87's condition codes, and that mattered for honest programs too. `fetestexcept` stores them with the exceptions, after instructions that the manuals say leave them
undefined. So two kinds of processor may differ in memory. To stop there would have left no liar named in ordinary Fortran.

Now `fnstsw` is pinned in every function that does not set the codes itself, and gives zeros for them. The checking translation follows whether they are defined, and stops at any other `fnstsw`
while they are not, or if a state would keep them (`image/x87codes.go`). Whether any two processors really differ in them can only be seen on both.

## Test

`TestAFileOfTheJobsKeepsItsMode`, `TestAFileThatIsReadOnlyCannotBeOpenedToBeWritten` and member 7 of the script `as_in_linux` failed without the modes. `TestALabsFileHasItsModeAndKeepsANewOne` is for the lab's files.
Python's `test_an_executable_file_has_the_pack_that_the_command_line_makes` fails if the client leaves the bit out.

The script `given_modes` and `TestChmodChangesTheCtimeOfALabsFile` failed without their fixes. So did `TestAProgramThatAsksForTheX87sExceptionsGetsNoUndefinedCodes`, with `it printed "504 504`,
and two new cases of `TestACheckedStepStopsAtAllThatMayDifferBetweenMachines`.

`TestKnownBugALabsFileHasNoCtimeOfItsOwn` is expected to fail. [What became of the others](../wrong-results.md) is in the journal.

## Cost

States differ, within the commitment's format 5. An executable input has another pack, so only an executable copy brings it back if it is lost. The pinning's cost in speed was not measured.

## Attempt to break it

An independent tester, on 52313435 and a little later, found nothing. About 20 functions of `long double` and those of `fenv.h`, on ten ordinary and special values, printed the same as at home, also when static with `-mfpmath=387`.
So did Fortran's `real(10)` with the IEEE modules. For the dynamic ones, both runs of each job agreed, and so did the referee's check, on one kind of processor.
Given files, alone and in a directory, were executable as at home after a rename, a copy, an append, a cut and `chmod`. The Python client's half, and the ctimes, were only read.
