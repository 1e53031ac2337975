# A wave grows with each worker that stages quickly

## The problem

On 1,000 workers that were 50 ms away, half of the machines had their first job 7.7 s after the batch was logged, and the last after 13 s. They needed 5 MB and an admission test.

The cause was the [waves](staging.md#waves), which are meant for slow links. A node's first wave has 256 MB, so 51 of its 341 workers. Free places were given out twice a second, so a round took about a second, and seven were needed.
A wave doubles only once its rate has been measured, which takes 4.5 s.

The simulator shows the same, if each fetch takes half a second, as TCP needs to get up to speed at that distance: half of the workers have staged after 7.05 s, and the last after 10.55 s.
That is so with 4 Gbit/s for each node and with 10, so the links were idle.

**The roofline** is that half second, and then 1.7 GB through each node's link: 1.8 s at 10 Gbit/s, and 7.2 s at 2. The admission test added 0.3 s for a step function. For an executable it is meant to take up to half a second to set, and as long to sit.

## The options

A turn is quick if the worker has fetched everything within some time. One that had most of the bytes already counts only for the share that it has fetched.
Simulated, as the seconds until half of the workers have staged, and until the last has:

| each node's link, in Gbit/s | 0.5 | 1 | 2 | 4 | 10 |
| --- | --- | --- | --- | --- | --- |
| before | 16.4, 28.2 | 8.5, 14.8 | 7.1, 11.1 | 7.1, 10.6 | 7.1, 10.6 |
| only: give out places every 50 ms | | | 5.2, 8.5 | | 5.1, 7.7 |
| only: three more places for each turn under 3 s | | | 7.5, 7.5 | | 3.0, 3.0 |
| both | 20.9, 26.7 | 13.4, 13.4 | 6.9, 6.9 | 3.8, 3.8 | 2.1, 2.1 |
| both, with one place and 2 s | 16.4, 26.7 | 10.2, 13.4 | 6.1, 7.0 | 3.3, 4.0 | 2.3, 2.8 |
| **both, with two places and 2 s** (23255f4c) | 15.4, 26.7 | 9.2, 13.4 | **5.2, 6.9** | **2.9, 3.8** | **1.8, 2.4** |

Our first guess, three places and 3 s, overshoots when the link is the limit: nearly all then finish together, at the end. With the chosen one, the mean wait is 10% longer than before at 0.5 Gbit/s, and shorter at every other speed.
The three cases of slow links in [staging](staging.md#waves) are unchanged, since no turn there is quick. A node gives out places every 50 ms only for 2 s after a batch begins or a turn was quick, and only while somebody waits.

A worker can claim that its turn was quick. That adds two places, once, and a wave that is too large is no worse than having none.

## What stands in the way

Nothing here has run on real links. If a node sends only 2 Gbit/s, the link is the limit, and only a [bucket or a site's cache](../docs/bucket.md) helps.
