# The comparison passes a model that writes its path, memory or times

## The problem

An earlier study ran twelve real programs on 810e1c4c. `exec` said "Do not use the outputs" of five, whose numbers were right or differed only as native runs do.
That teaches a lab to turn the comparison off.

| program | what differed | what `exec` said | now |
| --- | --- | --- | --- |
| Veros | its own path, in a NetCDF attribute | cannot tell why | A small NetCDF-4 program that does the same passes. |
| ROMS | `VmPeak` | cannot tell why | A small program that does the same passes. |
| MOM6 | times, and the peak from `getrusage` | the jail rewrites its constants | MOM6 passes, built at `-O0`, on two ranks. |
| pyqg | FFTW's plan, and so its last digits | not from the clock | It is unchanged. |

The rule stays: a cause excuses only the words that an experiment with that cause has changed. Nothing is guessed from the text.

## The path

| option | result |
| --- | --- |
| Replace the path in the files | Not built. HDF5 has lengths and checksums, and files may be compressed. |
| Always run at the job's path | Not built. Docker and Ubuntu 24.04 refuse the namespace. The copy also hides what only the run outside needs, such as an MPI in the folder. |
| **Repeat the run at the job's path when that may help** | Chosen. It costs such a model one more run. The files are then compared byte for byte. |

The repeat comes first if a file that differs holds the copy's path, and otherwise last.

## Memory

| option | result |
| --- | --- |
| Pad the environment of a run outside | Not built. It moves the figures by 2 MB at most, and would excuse whatever depends on the environment. |
| One jail with larger figures, against the job | Not built. It would excuse a result that changes above some limit. |
| **Two jails, with 1.1 and 2.3 GB more, against each other** | Chosen. The amount depends on the process, because MOM6 prints the spread among its ranks. |

## Times

Experiments have no meters, so their clock does not follow the work. A loop that took 72.6 ms by a job's clock took 0.1 ms by theirs. The run with less rewriting was compared with the job,
and any time that the other clock had left alike was put down to rewriting. It is now compared with a control, which has the same steps, and the message shows the line that differs.
Those experiments also keep the stubs that read the clock.

We guessed that this and the memory would be enough for MOM6. It failed twice more, with "cannot tell why", each time in its table of routines:

- A routine's share of the time was 0.010 with no meters and 0.002 outside, and no experiment had changed it. So the control is now also compared with the other clock.
- The spread of a time among ranks was 0.000000 by both clocks, and 0.000001 in both runs outside. So a third clock has another speed in each process.

That clock also leaps once, which makes nearly every share zero. One case is left: a share that is zero by every clock of the jail's, and steady outside. MOM6 has several that are 0.000 in a job and 0.007 outside.
So the last experiment pauses a run outside for twice its length. So far only a made-up model is known to need that.

The new experiments excuse only single words, in a line of text that has the same number of words in all runs. They excuse no binary block and no file's name.

## Cost

A model that the clock and chance explain costs no more than before. Any other takes three or four more runs in the jail, side by side. One that is refused may also take a paused run and one at the job's path.
MOM6 runs for 5 s, and its `exec` took 112 s on three busy cores, against 108 s when it failed.

## What stands in the way

- FFTW picks its plan by timing. One of nine native runs of pyqg differed from the others, so a few more runs outside would excuse it only by luck. To excuse it would also leave all its numbers unchecked.
- Without a user namespace, a written path is put down to chance, since two runs outside have paths of different lengths. In a binary file that also excuses whatever the path has moved.
- A figure of memory in a binary file still fails the comparison.
- A model that writes in its own folder by a whole path is compared only if it outlives the refusal of that write. If the first run outside fails, it is not repeated.
