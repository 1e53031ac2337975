# Keeping labs apart

## The problem

Any submitter could read or cancel any batch, and replace any program by adding one under its name. Nothing recorded who had cancelled a night.

## Names

Two designs were considered, and only the second was built.

| | a `lab` field on each record | the lab in the name, as `ocean:monday` |
| --- | --- | --- |
| two labs both use "monday" | needs a second key in the index of names, or else one is refused and learns of the other | works |
| verdicts, alarms, waits and mounts, which hold a batch's name | each needs the field too | say whose they are already |
| the operator | needs a `--lab` flag on every command | uses the full name |
| cost | | a lab sees a longer name than it typed |

We also thought of stripping the prefix from answers. Then a lab and its operator would have different names for one batch, and every
new field that holds a name would have to remember to do it.

Our first idea was that tokens with no lab should form a lab of their own. That fails on audits: the operator's audit of one worker copies
jobs from every lab into one batch, which that lab could read. So a token with no lab reaches everything, and an audit that belongs to a lab
takes only that lab's jobs, whoever asks for it.

## Blobs

A digest is printed in results and papers, so knowing one must give nothing. Checking downloads was not enough. A lab could name another's
digest as the input of its own job, and then read "its" input. The upload even said that the node had the blob already.

So a blob's record lists the labs whose batches or programs have named it, and a lab can name a new blob only after sending every byte of it.
The node remembers that in memory. If it restarts in between, the client starts over, as it already did for a lost upload. The cost is one
upload for each lab that uses the same file. Jobs with small inputs and outputs touch none of this.

Workers had such a route too. A worker did not have to send a state that the node already had. So an owner who knew the digest of an output, and ran
a job whose states had that size, could name it in an answer, be convicted, and find it in the evidence.

We thought of checking only the answers that become evidence. But the referee also runs a program on the states that an answer names, and its output
and its error go to the job's lab. So the rule for labs now holds for workers: an answer is examined only if the worker has sent every byte of its states
and its chunks. A state that is new to the node was always sent in full, so an ordinary delivery costs what it did. The extra upload comes when the node has
the state already, as when both sides of a dispute open the same one.

The node remembers an upload in memory, for as long as a question that was open at the time stays open. An answer that names anything else counts as lost,
like one whose state never arrived. We did not use a list of the latest few uploads: a worker uploads again only on a new stream, so forgetting
one too early would make an honest worker time out.

## Who did it

The command carries its caller, and the ledger records that in the same entry, so a crash cannot keep the action and lose the name. It records
nothing for a command that changed nothing. Otherwise a refused `drop` would be listed as done, and a client's retry as a second action.

## The test

`TestNoRoleOfOneLabReachesAnotherLab` walks the schemas, and fails on a procedure for which it has no request. Each request is made by a
submitter and a reader of another lab, and by an owner. Then the lab itself makes it, and must succeed: a request that nobody could make would prove nothing.
