# A second attack on the jail, and a first on receipts

This was an independent attack on 9e9254a, with the source, as a hostile submitter, a hostile worker, and a lab that wants to fool a reviewer.
It ran on one AMD EPYC virtual machine, as root, on Linux 7.3, and took half an hour. It does not repeat [the first review](jail-review.md).

**Nothing got out of the jail, and nothing read the real counter.** The worst findings were in receipts. A list of files was taken for what a job sees,
and for something small, although the submitter makes that list.

## What broke

Each row has a test that failed before its fix.

| what happened | why | fix |
| --- | --- | --- |
| **Twelve input packs of 3,348 bytes each took a node from 0.2 to 9.3 GiB.** One request for the receipt of their four jobs took 34 s and returned 863 MB. The node ran in the test's process, with its client and two workers. Any reader could have asked any node again. | An index could name one bucket 65,536 times, and a receipt listed every copy. | Such a pack is refused when it is submitted (3dedc28). A part also lists at most 32 MiB of lines, since real names can be long too (02d0771). |
| **`verify` passed the true executable, the true input and a forged output.** The input held `1 2 3`, and the output said `4 5 6`. It took only `--env LD_PRELOAD=./forger.so`. | Each sentence that `verify` printed was true. It said nothing of variables, of the arguments before a job's own, or of other files. | It now prints those, and the files that the reviewer has not checked (02d0771, 85e24b5). **It still exits 0.** |
| **`program check` overwrote a file of the lab's**, to which a link named `stdout` in the lab's folder led. | The copy of the folder has the lab's links. twinstep itself opened `stdout` there, and Landlock confines only the program. | It makes a new file (a8b1cb0). |
| A hand-made pack passed the check of a submission, although it listed a file that a job would not find. | A listing walks the whole index, and a job looks in one bucket. An entry could also hide another input's file, or lack its directory. | Each of those is refused (3dedc28). |
| A hand-made manifest passed its check with a link above a listed file, or above the job's folder. A job that opened the listed name would get another file. | The check asked only whether the tree was safe to serve. | Each entry must be in a directory, and no link may be above the folder (3dedc28). |
| `--program` passed for a module that no signer had run. | A step function can have two builds, and either was enough. A lab can make them differ. | It needs every build that a signer ran (02d0771). |
| `--output` passed a batch's folder in which a job's folder was a link. | Only files were checked for that. | It fails (02d0771). |
| A jump with a `lock` prefix crashed at full speed, and ran on in translation. A machine's speed decides which of those it uses. `FuzzTranslation` found it in 35 s. | The copy of a jump dropped its prefixes. | It faults in both (61134a1). No compiler makes such a jump. |
| The fast twin was allowed a page with `rdtscp` as Intel's APX can spell it, `d5 80 01 f9`. | The search looked only for the byte `0f`. | It looks for that prefix too (879847a). We had no such processor, so this rests on our memory of Intel's description, and **no counter was read**. |

The tests of the pack, the manifest and the two builds show that the check passed. We did not carry those three through a cluster to a false `verify`.

For the forged output we could have made `verify` fail until every file is checked. But a reviewer seldom has the lab's C library, and a check that
always fails gets ignored. So it reports them.

## What broke, and is not fixed

Three things differ according to whether the program has changed twins: the ID bit of the flags, a value that it has loaded into `%ds`, and what
`fnstenv` stores if it is hidden inside another instruction. A hostile submitter can use them to make honest machines differ. It already had
other ways, and [the threat model](../../docs/internals/jail.md) says so. Old code that flips the ID bit to look for `cpuid` could meet the first by accident, if the change fell between those few instructions.

## What held

| tried | result |
| --- | --- |
| The same code with and without a change of twins, for the flags RF, AC, NT and DF, MXCSR (also after `vzeroall`), the x87's pointers and condition codes, MMX, `fxsave`, `xsave`, and a `rep stos` that faults part of the way | The same registers, memory and reasons. |
| 6,000 random runs of three x87, SSE, AVX or integer instructions, compared in the same way. 2,463 ran to their end. | No difference. |
| `FuzzVerify`, which is new, since receipts had no fuzz target. It signs whatever the fuzzer makes, as a stranger's CA could. | Nothing in 542,000 runs. |
| The rewriting of an MPI library's symbols, with a fuzz target that we did not keep. It runs only on the lab's own files. | Nothing in 1.8 million runs. |
| The manifest: `FuzzCapturedFiles` and `FuzzUnpack` | Nothing in 873,000 and 1.1 million runs. |
| What a node parses outside the confined child: `FuzzCheckOutput`, `FuzzAPackGivesOnlyTrueChunks`, `FuzzHostileStatesEndInErrors` and the bundle's `FuzzUnpack` | Nothing in 758,000, 1.9 million, 2.6 million and 1.7 million runs. |
| `FuzzCode`, `FuzzCalls`, `FuzzRestore`, `FuzzLoad` and `FuzzChild` | Nothing in 36,000, 623,000, 60,000, 533,000 and 297,000 runs. |
| `FuzzTranslation` after its fix | Nothing in 12,000 runs, which took 90 s. |

Each of the others had a minute on two cores. That is little, and none of them found the pack that fills a node.

## Only read

No fault was found in these:

- **The fast twin's pages**: the ends of pages and segments, stubs, the setup code, and code that is written later. The respelled `xor` and jumps.
- **Splicing a batch's receipt.** Parts must have one CA, batch and digest, and follow each other. An old part can hide a later alarm, but the whole then has the old date.
- **Names.** Control characters are escaped when they are shown, and an output's names are checked before they reach the disk. An output's listing is bound to what the workers signed.
- **The clock, file times and pairs of sockets.** All that they depend on is in the state.

These are weaknesses that we did not try:

- A job that is named `outputs` makes `--output outputs` check that job alone. `verify` says so, but exits 0.
- A later input can hide a listed file behind a directory of the same name. The job then cannot read it, and `--file` still passes.
- Each request for a receipt may hold several copies of its 32 MiB of lines, and one token may make 256 requests at once.
- A program that runs outside the jail can still read all that the lab can, and use the network.

Not tried at all: Intel's processors, protection keys (this machine has none), a gather that is interrupted, the trap flag across a change of twins, and side channels.
