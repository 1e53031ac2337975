# The large night at its true sizes

**The question.** The large night has runs of 4 GiB, 1 GB of shared input, outputs of 200 MB and volunteers on 20 Mbit/s. Real processes have played it only at a 64th of those sizes.
Does it end at the true ones, and where does its time go? Does a verdict come within 10 minutes of the roots when the liar has 20 Mbit/s, and does a flip move under 64 MB?
What do the jail and the checkpoints cost, and how much memory and disk do the nodes need? One machine cannot say: 24 such runs need about 170 GB of memory, and a link each.
