// Package native runs programs that are built as shared libraries, on Linux and
// macOS. It gives no protection: a library can do all that its process can.
//
// Only a dynamically linked binary can load a library. So on Linux this package
// works in a build that is dynamic anyway, because cgo is enabled, or in one with
// the tag "native", which needs no C compiler. CGO_ENABLED=0 alone still gives a
// static binary, which runs WebAssembly only.
package native
