// Package native runs programs that are built as shared libraries, on Linux and
// macOS.
//
// It is no sandbox: while it loads, a library can do all that its user can. On
// Linux the process then gives up files, sockets and other processes, so that a
// cheat's state cannot turn a careless library against the referee.
//
// Only a dynamically linked binary can load a library. So on Linux this package
// works in a build that is dynamic anyway, because cgo is enabled, or in one with
// the tag "native", which needs no C compiler. CGO_ENABLED=0 alone still gives a
// static binary, which runs WebAssembly only.
package native
