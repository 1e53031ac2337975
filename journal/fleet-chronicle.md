# The fleet's past is kept in every node's memory

## The problem

With two of three owners' workers killed, `status` said "only one party is online", and neither who nor since when. Nothing showed whether a slow night had been idle, staging or waiting for trusted slots.
Who is online is known only to the leader, and is never logged.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Log a count each minute | An idle cluster would write for ever, and the counts would become a stored format, for a picture. |
| Let the dashboard sample | It is started in the morning, when the night is over. |
| Leave it to Prometheus | It has the figures, but a lab that has only the dashboard would see nothing. |
| Keep it in the leader | A failover, which is when one looks, would lose it. |
| **The leader counts, and the others copy all of it every five seconds** | It is lost only if all nodes restart together. |

There are at most 288 counts. When one more comes, the one whose neighbours are closest goes. So a batch of five minutes has a count for each second, and a day has one for every five to ten minutes.
The price is that a short batch on a cluster that has been up for a day is a column or two.

A party is dated by the first count that lacks it, which is up to 20 s late for machines that fall silent. The reason in `status --json` is unchanged, since programs match it.
