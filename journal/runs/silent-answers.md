# Answers that were silent or misleading

An independent check on one machine broke none of the five promises, but found six places where a command said less than it knew,
or the wrong thing. Each could lead a careful person to a bad decision. The options were weighed on paper; nothing here was timed.

## A repeated submission with other options

`submit f --batch o --trusted-share 1`, after the same without the flag, said "Submitted", and 0 of 3 jobs got a trusted replay.

| option | |
| --- | --- |
| Refuse it | The only answer that a script cannot miss. But scripts rely on the same file under the same name succeeding, and one that works out `--deadline` from the clock gives another value each time. |
| Apply the new options | Results that are accepted already would lack the protection, in a batch that claims it. |
| **Succeed, and say what is in force** | Chosen. A warning for each option, and for a trusted share the `audit` that makes up for it. Python warns too. |

A script that ignores standard error still sees success. It can compare `trusted_share` in the JSON.

## An audit of jobs whose inputs are gone

`audit --owner a` said "6 replayed, 0 alarms" of 7 jobs. The seventh's large input had been dropped.

| option | |
| --- | --- |
| Keep large inputs for ever | They are half of what `drop` is for. |
| Refuse, or exit 1 | After one drop, an owner could never again pass an audit, and status 1 would stop meaning an alarm. |
| Count them in the reply | A repeat after a lost reply, and a later `wait`, would not know the number. |
| **Count them in the audit's record** | Chosen, at the price of a new edition. `audit`, `wait` and `status` all show it. |

## A restored disk among old ones

A node stopped if a majority held another history, and advised emptying its directory. When that node was the restored one, the
advice threw the restore away. Mending only its message was not enough: once it had stopped, the others would find it silent, and
advise starting it "on an empty disk if need be". So a disk that was restored and has not been used waits, and every node names
it. The message gives both ways out, since someone may also have restored onto one node of a healthy cluster by mistake.

## Smaller ones

- **A backup's manifest had no checksum.** A flipped bit passed in 95 of its 280 bytes: the pin, the date and the count of lost
  blobs. Our test "damage anywhere" had flipped bits only elsewhere. The digest is now a file of its own, which `sha256sum -c` reads,
  and the test flips every byte. Earlier backups lack that file, and are refused.
- **A job that fitted no machine was said to wait for an admission test.** A machine with no room is never tested, so room is
  now asked about first. The old test had admitted its machines beforehand.
- **A cancelled audit advised `retry`**, which refuses audits. It now exits 1, and advises another audit.

## A test that failed by chance

The audit script needs two colluders to get a wrong result accepted, and failed once in ten runs. With six copies on three cores,
its opening failed 72 times in 150. The system was right: their runs were slow, a trusted replay raced them, and both were
convicted. The script now drains the node's replays until the result is in. Under the same load it passed 48 times of 48.
