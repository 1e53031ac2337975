# A node's memory does not grow with its history

The figures are from `twinstep drill load`, on VMs of 32 threads that also carried the workers. The same code varied by a fifth between VMs.

The rate held (8,149 jobs/s at first, 8,328 after 2 million) and a restart took 0.65 s. But the leader grew from 616 to 1,496 MB,
while the followers ended near 800. We had suspected Pebble's settings. A heap profile showed only 186 MB, and Pebble's cache
was not in it: a plain `go build` turns cgo on where there is a C compiler, and Pebble then calls `malloc`. glibc keeps an arena for
each thread, and a cache that is refilled from many threads leaves memory in all of them.

| largest node, MB, after | 200,000 jobs | 400,000 | 600,000 | 800,000 | 2 million |
| --- | --- | --- | --- | --- | --- |
| glibc's default | 616 | 959 | 1,124 | 1,189 | 1,439 |
| two arenas (`2aac9ce`, kept) | 629 | 795 | 816 | 849 | not run |

Releases are built without cgo, and leave that file out. Later we ran both builds to the end, at `ed53f28`. They ran side by side on
one VM, so their rates (5,800 to 8,200 jobs/s) say nothing about history.

| largest node, MB, after millions of jobs | 0.2 | 0.4 | 0.6 | 0.8 | 1.0 | 1.2 | 1.4 | 1.6 | 1.8 | 2.0 | 2.2 | restart |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain `go build` | 648 | 840 | 880 | 880 | 901 | 920 | 938 | 970 | 928 | 931 | 945 | 0.49 s |
| `CGO_ENABLED=0` | 745 | 979 | 1,091 | 1,111 | 1,028 | 1,012 | 1,084 | 1,061 | 1,104 | 1,106 | 1,099 | 0.79 s |

Both level off: from 600,000 jobs on they wander within about 10%, and end 7% and 1% higher. The early rise fits Pebble's two
caches filling. They are bounded at 192 MB together, and count twice without cgo, where they lie in Go's heap. We left them at
that size, since memtables can claim 128 MB of it. The cgo file stays too: Pebble has no switch for its allocator, and a module
cannot turn cgo off for its users.
