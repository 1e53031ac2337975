# The simulator's operator does less

In the nights of faults (`TestThePromisesHoldThroughANightOfFaults`, its two variants, and the sieges), an operator could rescue one night in twenty.

| before | now |
| --- | --- |
| It followed the advice of `status`, and withdrew hostile owners that held a quarter of the weight. | It does neither. The limit of one night in twenty went with them. |
| It lifted every suspension for a wrong result. | The night fails if the owner has only honest machines. It still lifts that of an owner with a cheat among its machines. |

The seeds, the faults and the time allowed are the same. On ace4183, 10,000 nights, 1,000 with frozen disputes and 500 sieges passed. Of 2,500 nights of executables,
seed 1300 failed: a cheat that is drawn for a recall again and again keeps it open (sim-1).

We also tried lifting no suspension at all. Then 4 of 3,000 nights failed. These nights deal cheats among the same five owners as the honest machines, so a
suspension can take the last honest machines away. The nights with no operator keep two owners free of cheats, and lift nothing.

## Verdict of an independent check

An independent tester read the change. It takes two rescues away and adds one way to fail. The limit that went counted only those rescues, so none is now allowed where
one night in twenty was. It is stricter. The tester did not run the nights.

A second tester agrees, and ran 10,000 nights. The old test was wrong, since it passed stuck nights. But one excuse was left. "Honest" meant a machine with no misbehaviour at all, so an owner whose machines only drift could be suspended and lifted unnoticed, which is known-20.
Now that fails the night too, unless a fault has had the operator suspend that owner. See [the restored tests](changed-tests-restored.md).
