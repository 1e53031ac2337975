# A night is told of the lab's edits, and digests alone are not enough

## The problem

Chains of nights had 18 known issues, and seven gave wrong answers with exit 0. An earlier study blamed the design: a night's start was inferred from times, sizes, inodes
and the places of rows, by one guesser in `exec` and a weaker one in `sweep`. It proposed a start with no inference: the program's files, the predecessor's overlay by digest, and tonight's flags.
A member would be its name or the digest of its row, and a saved folder that differed from its digests would be refused. About 1,300 lines would go.

Two things had to hold. The judge, `chain_linux_test.go`, runs random nights and edits through twinstep and in one native folder. And no command that was right may be refused.

## Where the seven came from

| | rows |
| --- | --- |
| `sweep` looked only at the first member, and only at times and sizes | 2 |
| a release with no record had saved last night, and `exec` guessed at what it lacked | 2 |
| the record could not say it: a removal under `--hide`, a link to a link, a hard link | 3 |
| `exec` misjudged a time or an inode | 0 |

So the part that the study wanted to delete had caused none of them.

## The options

| option | result |
| --- | --- |
| `exec` compares only digests (40bc5f1f). We gave it the digest of every file in the lab's folder, which is its best case. | **3 of 3 seeds of the judge that stage a file again exited 0 with wrong answers.** They pass with the times. So did 2 of 7 tests of edits fail. A lab that resets its namelist with `cp`, or brings a flag back with `touch`, changes no digest. |
| Refuse a saved folder that differs from its digests. | Not built. A plot beside an output, a tidied history and an assimilated restart all give right answers, and about 20 tests say so. |
| A member is the digest of its row. | Not built. A table with the date in a column has new digests every night, and is right today. |
| Each line of the record has the digest of the lab's file that it hides. | Not built. Outputs of 810e1c4c have none, so the first night after the upgrade would be unchecked. A job that is given another program's output would be refused for its trial's sample. |
| `sweep` looks into every member's output. | Not built. The client can only fetch a whole output, so each night with new forcing would download all of last night. |
| **`submit` states the edits, and each job holds them against its own overlay.** | Chosen. |

## The choice

Last night's job already names its program by digest, and that has the files. So `submit` compares the two programs once, and gives each job the names that differ, as `.twinstep-edited`.
That costs the same for two members as for a million, and works on outputs of 810e1c4c. With no edit, a job gets no such input.

What an edit does to an item is one function, `Item.MeetsEdit`, for both commands. A removal, a mode or a file that no output has gives way. Any other is a dispute, which only the lab can settle.
The commands differ only in their evidence: `exec` has the lab's disk, and `sweep` has two programs. `sweep` still looks at the first member, to refuse before a batch fails whole.

A night with no record is now refused once, until `--take` states what to go on with. That does refuse chains which were right, but nothing stored tells them from the wrong ones.
It let us delete the search through old memos. With the code that resumed an `exec` of the first two releases, four files of 423 lines went. The fixes added about as many.

The judge's refusals did not change: 8 of the 24 later nights of seeds 8 to 15, before and after.

## Wrong guesses

- We meant to follow the study, and counted the causes only after we had read the tests that it would break.
- The first mark for a hidden file was a checksum of its name. Workers could have tested for a name that the lab hides, so it now has the file's time too.
- The first design for hard links failed a job as soon as it changed such a file. That would have refused `ln -f restart latest` after an append, which was right.

## What stands in the way

- A time still chooses a file in one case: a removed file that the lab has touched is back. To refuse that would stop the usual chain that gets new forcing under one name.
- A sweep cannot tell a file that the lab has added from a sample for its trial.
- `words.go` still guesses a sweep's columns from its jobs' words. It can go once a job carries the digests of its row, and one release has passed.
- `mkdir -p` of a directory that the lab still has [leaves no trace](bugs/b2-chains-1b-empty-directory-made-again.md).
