# A job carries the digests of its row

## The problem

In a table with no column `name`, a member is its row's number. If rows move, each goes on from a neighbour's restart. `exec` keeps its table's digests, but after a sweep only the cluster knew the jobs.
With no such cluster, nothing was compared. With one, the columns were guessed from the words of each job, at one request for each row.

## The options

| option | |
| --- | --- |
| Refuse when there is no cluster to ask | It stops the chains whose rows have not moved. |
| `submit --out` saves the table | `results --out` has no table. |
| The digests are in the job's spec | Workers and evidence would have them, and a digest confirms a guessed cell. |
| The digests of all columns | A rank that the lab works out each night would look like moved rows, and that chain is right today. |
| **The job's record has those of the columns that it uses** | Chosen. They come back with its result, and a download writes them into `.twinstep-outputs`. |

The text also has the table's length, since a failed last row would otherwise make the table seem to grow. It is at most 1 KiB. The columns with most values go first.
The rule that compares two nights is the one that `exec` already had.

## A wrong guess

We meant to delete the guessing, in `words.go`. But the jobs of earlier releases carry no cells, nor do those that a lab writes by itself. Without it their next night would be unchecked, or refused.
So it runs only for those, and its five tests now run both ways.
