# Python drives the program, and has no rules of its own

## The problem

The Python client had its own packs, pieces, failover, marks, Merkle proofs and search for secrets: 1,800 lines that had to follow every change in Go.
They did not always. Python noticed a rewritten history, a parked batch and an alarm during a download only after each had been reported as a bug.
And it could not add a program or run a command, since that takes the jail.

## The options

| option | what came of it |
| --- | --- |
| Keep both, and run the program only for `exec` | It leaves two copies of every rule. The last such client is in 4f5eb723. |
| Run the ordinary commands with `--json` | Their exit status cannot tell `Exists` from `Invalid`, a batch file cannot hold binary text, and `outputs` would go through the disk. Not built. |
| A shared library | It needs cgo, and a wheel for each platform. Not built. |
| One process for each client | A loop over `results` that calls `status` would need calls that interleave. Not built. |
| **One process for each call, with a hidden command** | Chosen. It ends when its standard input does, so a killed notebook leaves nothing running. |

## What it gained and cost

Python went from 1,784 lines to 740, and Go grew by about 450. These are seconds for 1,000 outputs of 49 kB, in three alternating runs on a busy machine:

| | before | after |
| --- | --- | --- |
| `submit` | 0.04 to 0.07 | 0.06 |
| `status` | 0.002 | **0.03** |
| `outputs` | 0.77 to 0.78 | **1.19 to 1.27** |
| `download` | 1.7 to 1.8 | 0.46 to 0.55 |

A user must now have the program too. `outputs` still fetches one at a time, and we did not find out why that is slower in Go.

## What had to stay in Python

A generator may write one file anew for each job, and Go reads the files only after the last job. So Python copies each small input as it goes, and uses the copy only if the file has changed since.
