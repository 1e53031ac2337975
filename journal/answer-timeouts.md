# How long to wait for an answer

The timeout of 30 s still holds. The trusted replay that went with it was **replaced** by [going round the late answer](vanished-workers.md) and [judging in absence](absence.md), because the replays were too many.

## Allowing for a slow fleet

[The storm drill](drills.md) showed that a fixed timeout fails starved workers by the dozen, and the fix added 16 usual
answers to every timeout. The same independent check then saw a job wait 111 s in a healthy cluster. We read three causes
from the code: waits that spanned an election counted as slow answers, the allowance was paid to workers that had hung up,
and it was added to the base timeout rather than compared with it. All three are gone.

## Silence, or loss?

That change took away some margin, and the storm drill then failed in CI on a loaded machine: at 20% loss, one of 1,815
disputes was abandoned. The margin had only hidden a race. A worker under load repeats itself every second or more, so 5 s
holds about five tries, and one answer in a few thousand loses all five.

| option | three storms at once, on a busy machine |
| --- | --- |
| Tell the cases apart: 5 s for a worker that has the question and keeps reporting, 14 s for one that may be losing messages (a1219bd) | 5 of 6 failed, abandoning 2 to 23 disputes |
| 20 s for everyone, and a trusted replay as soon as a late answer holds up the end of a batch | with 32 busy loops and a test run as well: 1 of 3 failed, by one dispute; rounds took up to 22 s |
| **The same with 30 s** | under that same load: 3 of 3 passed; rounds took up to 16 s |

The first rested on a wrong guess: that a worker which reports could also have answered. A log of every timeout showed
machines so starved that they sent heartbeats for 6 s without finishing a reply, or took 9 s to redial, while the fleet's
median answer took 0.2 s. No test of one worker tells that from a mute cheat.

The others avoid the question. The timeout was short only for the sake of the tail, and the tail does not need a timeout:
a replay can settle the job while the dispute stays open. The price is that a mute cheat earns its suspicion 25 s later, and
[the replays were many](vanished-workers.md). A worker with a question open also reports at least once a second now. The drill itself was not changed, and the dispatcher's
own tests keep their 5 s by passing it in. Some degree of starvation beats any timeout; what it costs then is suspicion and a
replay, never blame.
