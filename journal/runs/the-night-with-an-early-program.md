# The three nights on 1,000 workers, with the program fetched early

**The questions.** [On 9b5cb0d3](the-night-with-shares.md) `calm` took 1.23 times its limit and `brief` 1.26. Since then workers fetch the program during the submission, and the last check lists the batch in parts.
Do they now take 1.20 and 1.25? What does `lab` take, which had 1.21 on 810e1c4c and has a target of 1.12, and is its staging within twice its roofline? How long do a million jobs take to submit, when each node has eight cores?
32 cores cannot say: they play the night at a thirtieth of its rate, and have no links for the program to fill.

**The second cluster's questions.** The first had other processors than the last table's, so it cannot say what the change gains. It also showed that the early fetch slowed the checks, which 51e0d29e should mend.
So the second plays the builds in turn on the same hosts, and repeats each night. It also plays `tiny` on this build and on 810e1c4c, which [two clusters left open](the-night-with-offers.md#tiny-runs).
