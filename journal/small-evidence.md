# Evidence may carry the inputs, and leave the state to be rebuilt

## The problem

The evidence of a wrong step holds the state before it. For a run of 1 GiB that is a file of 1.46 GB, which nobody can mail to an owner. At 4 GiB it would be 5.8 GB.

## The options

The model is a stencil over 1 GiB with a lie in step 3 of 7, whose run takes 44 s. Each figure is one run, on three busy cores.

| the file holds | size | `evidence` | `verify` | |
| --- | --- | --- | --- | --- |
| **the state** | 1.46 GB | 7.1 s | 50 s | As it was, and still the default. |
| the program and all of its inputs | 3.2 MB | 0.05 s | 39 s | `--carry inputs`. |
| only their digests | 3 kB | 0.02 s | 32 s | `--carry nothing`. `verify --worker-data` finds them in the convicted worker's own cache. |
| the pieces that one short window touches | about 4 MB | | seconds | Not built. It takes up to four more rounds, and helps only against a liar that keeps answering. |

`verify` took 1.14 GB of memory in all three. It was quicker with the small forms only because the step was early: a rebuild takes as long as the run up to that step.

The worker has signed the state's digest. So the rebuild need not be trusted, and no false evidence can pass: a state with that digest is judged as an uploaded one is, and any other is refused.

## Why the state stays the default

At first the default was the smaller of the two files that need nothing else, if the state had over 7 MB (7a4570dc). We took that back. The earlier releases promise that the evidence of a verdict verifies,
and cheats can make a rebuild fail, as the last section says. A default must not weaken that. It also showed all of a job's inputs to whoever got the file.
So `evidence` now names `--carry` when its file has over 10 MB.

The plan was that `verify` would be given the inputs beside the file. But `verify --inputs` already means that the file must be a receipt, and a script that passes it must not get a yes from evidence.
So the inputs are in the file, or in a worker's directory. A job with 1 GB of input gets under 10 MB only with `--carry nothing`.

## When the state can be left out

The rebuild must arrive at the signed state, so that state must be the true one. Two liars can share an early lie, and part later.

| rule | |
| --- | --- |
| The other side signed the same state. | Two colluders could make their own evidence fail. |
| The outlines agree up to the section. | It says nothing of a state inside that section. |
| **The other side, or every witness, holds the accepted root and has no verdict.** | Built. The job must have no alarm or recall, must not be unsure, and must still have its inputs. |

So there is no small form before the job is accepted. The rebuild of a later leg starts at step 0, which may be weeks back.

## What stands in the way

- A colluder that holds the true root can sign a false state that the step then overwrites. Its accomplice's small evidence then does not verify, and `verify` asks for `--carry state`, which does.
- The same happens while a wrong result is accepted and has no alarm yet.
- The nodes still keep the state of each such verdict for ever.
- A rebuild through many legs has the room of one for old versions of its files. Nobody has run that.

## An independent attempt to break it

It found that a silent liar in the first section of a later leg had evidence that did not verify: the state there is the leg's start, which no answer opens. That is now rebuilt too, and has a test.
It found nothing in forging the form or a small input, or in an owner's new right to read the inputs of a job that it was convicted in.
