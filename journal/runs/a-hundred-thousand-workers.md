# A hundred thousand workers

**The questions.** Do 100,000 workers of 4 slots stay connected with every slot filled, and are 99% back within 15 s of the leader's death?
One machine cannot say: it allows a process 20,000 open files, and the workers alone would take most of its memory and cores.
And is the fall from 3,700 tiny jobs a second on 810e1c4c to 1,650 ours, or that of busy hosts? That takes both builds in turn, on nodes that have their cores to themselves.
