# Chunks and packs live together, and there is one kind of pack

**Problem.** `program/` is public, but held our loaders and our storage of chunks. Chunks and packs were spread over seven places, with three containers.

**The moves** (cebb601, 7ed2335). A lab includes two files, `twinstep.h` and `twinstep.c`, and `program/` now holds only those. No lab can plug in a
program that is written in Go, so the Go interface is not public either. The rule for imports lost its exception: the protocol depends only on the schemas.

| before | now, under `internal/` |
| --- | --- |
| `program`, `program/internal/fingerprint` | `protocol/program`, `protocol/program/fingerprint` |
| `program/chunk`, `program/folder`, `protocol/pack` | `protocol/chunk`, `protocol/chunk/folder`, `protocol/chunk/pack` |
| `program/wasm`, `program/native`, `program/internal/abi` | `sandbox/wasm`, `sandbox/native`, `sandbox/abi` |
| `program/ocean` | `sandbox/builtin/ocean` |
| `storage/inputfiles`, `storage/spool` | `storage/spool` |

**The three containers** turned out to do three different jobs.

| container | its job | decision |
| --- | --- | --- |
| `chunk/pack` | Chunks that travel. It is written once, and has its index at the end, so a stranger's pack can be used without reading all of it. | It stays. |
| `trace/chunkfile.go` | The chunks of a run's checkpoints. It must survive a crash at any write, and new checkpoints are written over old ones. | It stays. A pack with no index yet is unreadable, so a killed worker would lose its run. |
| `tracestore/pack.go` | It held no chunks. Small traces shared a file, to save making one for each. | Removed in a39035b, with 124 lines. |

The third was [added](tapes.md#packs) for a drill in which 30,000 workers share one machine's file system. A real worker has a file system to itself, and a brief run
reuses the file of an earlier one. Its own share of that drill's gain had never been measured. We ran `drill load` with 2,000 workers and 16,000 jobs, by turns, on
two cores of a busy machine:

| | processor time of the whole drill, in two runs | of that, in the kernel |
| --- | --- | --- |
| with shared files (818a1d7) | 96 s, 75 s | 21.5 s, 20.0 s |
| without (a39035b) | 74 s, 73 s | 19.1 s, 19.2 s |

No loss shows. **We did not repeat it with 30,000 workers**, where that drill may now be slower.
