# Loading a library without cgo

**Replaced** by [step functions in the jail](step-functions.md). A shared library had no sandbox, so no volunteer or coordinator could safely run one.

purego loads libraries with no C compiler. We had hoped that the binary would stay static, but merely importing it makes
a Linux binary need glibc's loader, so it would no longer start on Alpine or in an empty container.

| option | against it |
| --- | --- |
| purego always | no static binary, for the sake of a feature that volunteers never use |
| a small host in C | the tracing loop would have to be written twice, or each step would cross a process |
| a second Go binary | two files to install, whose versions must match |
| **purego wherever the binary is dynamic anyway** | a static binary must say "rebuild with `-tags native`" |

So macOS and any Linux build with cgo enabled have it, `CGO_ENABLED=0` is static, and `-tags native` cross-compiles a
dynamic one. Windows runs modules only. macOS compiles and has not been run.

A library's constructors can do anything, so only an operator may add one. The likelier attack is a cheat's state
against an honest but careless library, on the machine that holds the CA's key. So on Linux the child drops to a short
list of system calls once the library has loaded (6c99a3a). Calls fail rather than kill, because glibc's `malloc` opens
files of its own accord.
