# An attack on the last fixes to the clients

An independent tester tried clients3-7, clients3-15, clients3-21, break-client3-4, break-client5-1, break-client5-2 and operator3-18 on 6586a969, with one node and two workers as separate processes, and no faults.
Each bug's file says what was tried. The finds are break-client6-1 to break-client6-4. All but the second were compared with 00d50ebd.

## Leads that there was no time for

- `verify --allow 7`, which says that the job `7` is meant alone, also covers a file or a directory of that name.
- Nothing ends the `check-first` of a chain that has once left an output unread, even if the lab meant it.
- A repeat after `program add` does not compare the lab's limit on a stack, its locale, or the names in its home and in `/tmp`.
