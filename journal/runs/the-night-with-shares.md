# The night on 1,000 workers, with shares

**The question.** [On fb793558](the-night-with-offers.md) `calm` took 1.39 times its limit and `brief` 1.89, and in both the leader's host stole half of its time.
Since then [a slow leader does more in each plan](../slow-leader.md), labs have shares, and small batches overtake. What do `calm` (the target is 1.20) and `brief` (1.25) take now, and where does the time go?
32 cores cannot say: they play the night at a thirtieth of its rate, where neither end shows.
