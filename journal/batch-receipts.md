# One receipt for a batch, with plain digests

## The problem

A reviewer needed a receipt for each job, and could not tell whether one was missing. It named the program and the inputs by the digests of our own containers, which `sha256sum` cannot give,
and an output only as a whole folder.

## Where the plain digests come from

Only the last of these was built (f5f9ac1).

| option | why, or why not |
| --- | --- |
| Put them in each job's statement. | A Python program has hundreds of files, and every node hashes every statement while it applies the log. That is [already too dear](receipts.md). |
| The reviewer makes our containers again from the files. | It needs nobody's word. But a program's container holds the lab's libraries too, which a reviewer does not have. |
| The client lists the files. | It would download every output, Python would need the same code, and nothing would vouch for the list of a program. |
| **The node reads the files when it is asked, and signs the lists.** | Nothing changes in the log. The reviewer trusts the cluster for names and keys already. |

The list of an output does not rest on that signature, because the workers signed its digest. The price is that a receipt must be fetched before the batch is dropped, and that the cluster reads all its outputs once more.

Our first version unpacked a submitter's program in the node itself, and did so again for every receipt. A review caught it. The [confined child](confined-child.md) now does that (f60746f).
A node reads at most two blobs at a time for receipts, and remembers the lists of programs and inputs.

## One format

A receipt is one or more parts, and a job's is a part with one statement. Each part is signed as a whole, with its positions in the batch and the batch's size. So a missing job shows as a gap,
and a client only has to join the pages. One signature on a whole night would need a call that lasts minutes, and that cannot move to another node.

| one run each, on four busy cores (8563524) | size | fetched in | verified in |
| --- | --- | --- | --- |
| 40,000 jobs of a step function, with all outputs checked | 83 MB | 10.3 s | 6.2 s, in 308 MB of memory |
| 30 jobs of an executable, with 10 MB of output each | 92 kB | 0.5 s | not timed |

## A digest alone lets outputs change places

The first rule that comes to mind is to pass a file whose digest is anywhere in the receipt. Then `runs/7/result.nc` could hold the output of job 8. So a path that names a job or a file is held to that name,
and only a file with another name is found by its digest. For the same reason a folder of all outputs may hold nothing else, and an input that a later one hid from its job does not count.

It still does not prove that a job read the inputs that it was given. And a lab can leave a batch out altogether: the receipt is for one batch, not for all that the lab has tried.
