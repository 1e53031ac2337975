# An independent tester of the fixes to the ledger

On 010b547 and 01e1124. The finds are [break-ledger2-1](../bugs/break-ledger2-1-bad-program-recalls-the-past.md), [break-ledger2-2](../bugs/break-ledger2-2-report-believes-spared-owners.md) and [break-ledger2-3](../bugs/break-ledger2-3-barred-pools-replay.md).

## What was tried

On real processes: twelve of the fixes' reproductions, a backlog of 13,000 results while nodes were killed, three bad step functions beside another submitter's night, and the scripts of the finds.

In the ledger alone: about 40,000 runs of 100 to 500 random moves, on up to seven jobs. They mixed labs, executables, colluders, drifters and silent workers with audits, stops, drops, lost inputs, new keys,
moves between parties, and every action of the operator. In most, an entry could have several commands. Nothing panicked. In a part of them, a second ledger was loaded afresh for each entry, and its store never differed.
At the end of each run, fresh workers had to finish every job. In about 12,000 more runs, with the three fixes and with sound trusted workers, no job stayed open and the auditor found no promise broken.

## Leads

All of these need a trusted worker that is wrong, and were seen or read only in the ledger.

- In a dropped batch, two replays that differ can keep a recall open, since no outline is left to judge them by.
- A root that a lying replay has refuted stays refuted, even after that machine is barred.

These were only read.

- Each wrong result of an owner that is not suspended reads up to 8,192 records again. Thousands of them may slow every node.
- Only a convicted worker's backlog can be given up. That of a drifter or of a silent worker cannot.
