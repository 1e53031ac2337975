# Do the pages say why a night was slow?

A model that knew nothing of twinstep, but that it runs each job on two untrusted machines, was shown screenshots of three small nights. In each, one batch had been slowed by another cause.
It wrote down each cause before it saw the answers. **It named all three, with the machines.** It opened 9 of the 28 pictures. No person has tried this, and three nights of ten machines are a small test.

| the cause | what told it | what misled it |
| --- | --- | --- |
| Of two owners, one lost three of its four machines, so the other's slots idled. | The batch's page: "For 26% of their time, slots were waiting for other parties to check results", and "the fleet shrank". The fleet's page: "birch, 1 of 4". | The batch's page does not name the party that is short. Its only advice, to add a trusted worker, is about 0.9% of the time. It also lists a slow machine that did not matter. |
| A batch of higher priority took every slot. | "It is behind run-15, which has a higher priority", on the overview and the batch's page. | Nothing about the cause. The time left was 9 min 25 s, when 2 min 44 s remained. |
| Three of nine machines were five times as slow. | "The slowest machine, birch/b2, took 5.8 times as long", and the tables of slow machines. | The headline names one of the three. "1.14 times its limit" looks healthy, since the limit counts the slow runs. They are also listed as "failing", though none went offline. |

The pictures are of the pages at about 2add13e4.
