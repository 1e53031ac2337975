// Package builtin lists the programs that are built into the binary.
//
// A job names its program by digest. A built-in program has no file to hash, so
// its digest is that of its name and revision. Any change to what it computes
// needs a new revision, or old evidence would be judged by new rules.
package builtin

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
)

type entry struct {
	name     string
	revision int
	program  program.Program
}

var builtIn = []entry{{"ocean", 1, ocean.Program{}}}

func (e entry) digest() []byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "twinstep built-in program %s, edition %d", e.name, e.revision))
	return digest[:]
}

// Names returns the names of the built-in programs.
func Names() (names []string) {
	for _, e := range builtIn {
		names = append(names, e.name)
	}
	return names
}

// ByName returns the digest of the built-in program of that name.
func ByName(name string) (digest []byte, ok bool) {
	for _, e := range builtIn {
		if e.name == name {
			return e.digest(), true
		}
	}
	return nil, false
}

// ByDigest returns the built-in program with that digest.
func ByDigest(digest []byte) (program.Program, bool) {
	e, ok := find(digest)
	return e.program, ok
}

// Name returns the name of the built-in program with that digest.
func Name(digest []byte) (string, bool) {
	e, ok := find(digest)
	return e.name, ok
}

func find(digest []byte) (entry, bool) {
	for _, e := range builtIn {
		if bytes.Equal(e.digest(), digest) {
			return e, true
		}
	}
	return entry{}, false
}
