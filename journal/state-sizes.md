# Ask a program for many sizes at once

**The problem.** At `submit`, a step function checks each job's input and gives the size of its states. For 40,000 jobs that took 14 s on a node with two cores and 8 GB, which was 6 points of
[the night on 100 VMs](runs/full-size.md#a-step-function-on-a-busy-host). Each input was one word with the confined child, and a node of that size asked for one at a time.

| option | 40,000 jobs on two busy cores, one run each | |
| --- | --- | --- |
| a word for each input, two at a time (16fb52f, on a node with more memory) | 5.8 s | |
| **a word for 256 inputs, two at a time** (3709e43) | **3.3 s** | A node now makes one check at a time for each 2 GiB of its memory, and not for each 4. |
| one instance for all of those inputs | not built | `twinstep.h` lets a program keep what follows from its input in globals, so the second input could get the first one's size. |
| Start the batch before all sizes are known. | not built | A batch with a bad input would no longer be refused whole. |

On the VM that had taken 14 s, or one like it, `submit` took 2.1 s at 3e35aad. What is left is half for stopping the jailed process, and half for resetting it. If any of the 256 is refused, they are asked again one by one, so that the error names the job.
