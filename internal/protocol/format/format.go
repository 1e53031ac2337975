// Package format numbers the formats that one version of twinstep leaves for another
// to read. This is the one place to raise a version.
//
// A program reads only its own version of each. It refuses any other in plain words, and
// draws no conclusion from it: by other rules, honest work looks just like a fault.
package format

import (
	"errors"
	"fmt"
	"strings"
)

// Raise a number with any change to what it covers. The test of this package notices most such changes.
const (
	// All that a worker and a referee must agree on: the states that a program has, in the
	// jail too, the tree over them, the questions and answers, and what is signed.
	commitment = "7"
	// The layout of an evidence file.
	evidence = "3"
	// The layout of a receipt, and the bytes of its statement.
	receipt = "2"
	// The ledger's keys and records, and the layout of a node's directory and of a backup.
	// If the new code reads old records rightly, raise only ledger.StateVersion.
	data = "2"
)

// A format's version includes those of the formats in it. Evidence and receipts hold signed
// roots. So does the ledger, which also has the hash of each receipt's statement.
var (
	Commitment = Format{"commitment", commitment}
	Evidence   = Format{"evidence", evidence + "." + commitment}
	Receipt    = Format{"receipt", receipt + "." + commitment}
	Data       = Format{"data", data + "." + receipt + "." + commitment}
)

// HasDataLayout reports whether a version of [Data] has this program's layout, whatever the formats in it.
func HasDataLayout(version string) bool {
	parts := strings.Split(version, ".")
	return len(parts) == 3 && parts[0] == data
}

// ErrOtherVersion means that something can be neither believed nor doubted by this program.
var ErrOtherVersion = errors.New("another version of twinstep")

// A Format is one that this program writes and reads.
type Format struct{ Name, Version string }

// Check returns an [ErrOtherVersion] unless the version that was found is this program's.
// What is the thing that had it, such as "this backup". Early builds wrote no version.
func (f Format) Check(what, found string) error {
	if found == f.Version {
		return nil
	}
	has := fmt.Sprintf("%s format %.20q", f.Name, found)
	if found == "" {
		has = fmt.Sprintf("an early %s format with no number", f.Name)
	}
	return fmt.Errorf("%s belongs to %w: it has %s, and format %q is needed here", what, ErrOtherVersion, has, f.Version)
}
