// Package labs says which batches and programs belong to which lab.
//
// Those of a lab have the full name LAB:NAME, so two labs can both call a batch
// "monday". No plain name has a colon in it.
package labs

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
)

const separator = ":"

// A Lab is the name of one, or [All].
type Lab string

// All is the scope of the operator, and of any token that is confined to no lab.
const All Lab = ""

// Of returns the lab that a full name belongs to, or [All] if it belongs to none.
func Of(name string) Lab {
	if lab, _, found := strings.Cut(name, separator); found {
		return Lab(lab)
	}
	return All
}

// Short returns a name without its lab.
func Short(name string) string {
	if lab := Of(name); lab != All {
		return name[len(lab)+len(separator):]
	}
	return name
}

// FullName returns what the lab means by a name.
func (l Lab) FullName(name string) string {
	if l == All || strings.Contains(name, separator) {
		return name
	}
	return string(l) + separator + name
}

// Reaches reports whether the lab may see and use what has this full name.
func (l Lab) Reaches(name string) bool { return l == All || Of(name) == l }

// Seed gives each job of a batch its own, or else an ensemble that seeds itself would be copies of one member. Every node gives
// the same, so that another can complete a submission. It leaves the lab out, so that a client can work it out too.
func Seed(batch string, index int) uint64 {
	name := sha256.Sum256([]byte(Short(batch)))
	return uint64(binary.BigEndian.Uint32(name[:]))<<32 | uint64(index+1)
}
