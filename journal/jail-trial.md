# Experiments find the cause of a difference from a native run

This replaces the rule on when a difference is a failure in [comparing with a run outside](comparing-outside.md).

Someone who had not written the jail wrote new programs for it in C, C++ and Fortran, on one AMD machine with AVX-512.
Those with LAPACK, GSL, FFTW, zlib, NetCDF-4, Eigen, OpenSSL and Fortran's direct-access and scratch files gave the same bytes as outside. These did not.

| program | what happened | now |
| --- | --- | --- |
| reads a clock, and an optional forcing file outside its folder | **The check passed** with a heat of 0.39 against 21.83, and blamed the clock. If the program printed its start time first, the check did not even show the wrong line. | The check fails, shows the line and names the file. |
| drops pages of a mapped file with `madvise`, and reads them again | **The jail gave zeros**: a sum of 2096128 against 4192256. `mremap` of a file had the same fault. | It fails by name. |
| keeps 512 constants inside a function, in assembly | **The jail rewrote some as instructions**, in 20 of 20 such programs. Between two functions, none was harmed. | A function with much nonsense is searched for tables too. In 514 libraries that leaves only 65 more instructions alone, all of AMD's XOP, which the jail does not offer. |
| Fortran's `matmul` | The check failed with no cause. The library chooses its code by the processor. | The check names the processor, and passes. |
| rewinds its standard input to read a second namelist | The check failed, because outside that was a pipe. | It is a file in both runs. |
| throws an exception through a call by pointer at the start of its time step | It aborted, because the call had moved to a stub. | The call returns to its own function, if it is the last instruction that moves. |
| prints the size of the machine's memory | The check failed with a list of possible causes. | It fails and names the cause. |

## Finding the cause of a difference

| option | |
| --- | --- |
| A cause excuses everything once the program has used it. This was the rule. | Every NetCDF program in the trial read a clock, so none could ever fail. |
| Excuse only the lines that differ between two runs outside. Not built. | Dates and rounded timings are the same in both, so most models would fail. |
| **Run the job again with one cause changed, and excuse the words that change.** | A Fortran model that writes dates and timings to its log and to a NetCDF header passes. It costs up to six more runs, and only if the files differ. |

The first version failed a model whose log is named after the date, since no experiment makes today's name. Such files are now paired by their number, and are not compared.

The run with this machine's own processor rewrites no instruction, so the first version also blamed the processor for those damaged constants. A very short table
is still damaged. One more run now tells the two apart, unless the program also runs an approximate instruction.
The clock's experiment is 12,000 times faster than the jail's clock. A model that then stops at its limit on wall time fails the check, with a warning that says why.

## Left as it is

Files have no times, so a program cannot find the newest of two. A named time zone or locale is missing, and a file cannot be created outside `/job` and `/tmp`;
the program gets the usual error number, and may ignore it. The x87's replaced functions do not raise the flag for underflow.
