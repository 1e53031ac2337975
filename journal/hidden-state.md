# The accused searches for hidden state

A program that keeps something outside its state makes an honest step look wrong. Somebody must look for that before a worker is blamed.

**Problem.** Before each fault verdict on a lab's program, the referee made sure that no hidden state explained the step. That took 2s + 2,074 steps for step s: more than a whole replay, which any liar could order.

| option | the referee's cost for each verdict | an honest worker is safe from |
| --- | --- | --- |
| as it was | 2s + 2,074 steps | whatever the search finds |
| search once for each program, at its first dispute | the step, taken again to be sure | only flaws that show in that one job. Worse, that dispute's state comes from a cheat, who could make the program look flawed and so excuse all later cheats. |
| **search once from a job's input, and have the accused search before it signs** | the step, taken again to be sure | whatever the old search found |

**Decision.** The last (46318e4). The search protects the worker, so the worker can pay for it. It runs only if the worker's own answer would convict it. The referee need not believe the outcome,
because a cheat could always refuse to answer. The three programs with late hidden state still blame nobody.

The price is time: the search now counts against the worker's timeout. Each of its two long parts is given up after 3 s, where the referee allowed itself 10.
