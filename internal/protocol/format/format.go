// Package format numbers the formats that one version of twinstep leaves for another
// to read. This is the one place to raise a version, and it lists those of every release.
//
// What a release has stored, every later one reads. But processes of two versions never
// work together, and a worker is judged only by the rules that it ran under: by other
// rules, honest work looks just like a fault. docs/internals/formats.md says how to change a format.
package format

import (
	"errors"
	"fmt"
	"slices"
)

// Numbers are the versions that one build of twinstep has.
type Numbers struct {
	// Release names the build, if it has been released.
	Release string
	// Tree covers the tree over a step function's states, and what makes an answer about them a fault.
	Tree int
	// Commitment covers the tree, the folder of a job with files, the questions and answers, and what is signed.
	Commitment int
	// Jail covers the states that native code has in the jail.
	Jail int
	// Evidence covers the layout of an evidence file.
	Evidence int
	// Receipt covers the layout of a receipt, and the bytes of its statement.
	Receipt int
	// Data covers the ledger's keys and records, and the layout of a node's directory and of a backup.
	// If old records need no conversion, raise only ledger.StateVersion.
	Data int
}

// Current has this program's numbers. Raise one with the first change since the last
// release to what it covers. The test of this package notices most such changes.
var Current = Numbers{Tree: 1, Commitment: 12, Jail: 12, Evidence: 4, Receipt: 3, Data: 8}

// Releases lists the releases, oldest first. A line never changes.
var Releases = []Numbers{
	{Release: "7d183a9", Tree: 1, Commitment: 3, Jail: 3, Evidence: 3, Receipt: 2, Data: 2},
	{Release: "f12b5150", Tree: 1, Commitment: 7, Jail: 7, Evidence: 3, Receipt: 2, Data: 2},
	{Release: "759394f8", Tree: 1, Commitment: 8, Jail: 8, Evidence: 4, Receipt: 3, Data: 3},
	{Release: "93e004dd", Tree: 1, Commitment: 9, Jail: 9, Evidence: 4, Receipt: 3, Data: 4},
	{Release: "85913f0d", Tree: 1, Commitment: 10, Jail: 10, Evidence: 4, Receipt: 3, Data: 5},
	{Release: "88a5a826", Tree: 1, Commitment: 11, Jail: 11, Evidence: 4, Receipt: 3, Data: 6},
	{Release: "0.7.0", Tree: 1, Commitment: 12, Jail: 12, Evidence: 4, Receipt: 3, Data: 8},
}

// OwnJailSince is the first commitment under which the jail has a version of its own. Before, they had one number.
const OwnJailSince = 8

// A format's version includes those of the formats in it. Evidence and receipts hold signed
// roots, and name the jail themselves where it matters. The ledger has roots and statements.
var (
	// Rules is all that a worker and a referee must agree on.
	Rules    = newFormat("commitment", func(n Numbers) string { return fmt.Sprint(n.Commitment) + n.jailSuffix() })
	Jail     = newFormat("jail", func(n Numbers) string { return fmt.Sprint(n.Jail) })
	Evidence = newFormat("evidence", func(n Numbers) string { return fmt.Sprintf("%d.%d", n.Evidence, n.Commitment) })
	Receipt  = newFormat("receipt", func(n Numbers) string { return fmt.Sprintf("%d.%d", n.Receipt, n.Commitment) })
	Data     = newFormat("data", func(n Numbers) string {
		return fmt.Sprintf("%d.%d.%d", n.Data, n.Receipt, n.Commitment) + n.jailSuffix()
	})
)

func (n Numbers) jailSuffix() string {
	if n.Commitment < OwnJailSince {
		return ""
	}
	return fmt.Sprintf(".%d", n.Jail)
}

// ErrOtherVersion means that something can be neither believed nor doubted by this program.
var ErrOtherVersion = errors.New("another version of twinstep")

// A Format is one that this program writes and reads.
type Format struct {
	// Version is the one that this program writes.
	Name, Version string
	// In returns the version that a build writes.
	In func(Numbers) string
}

func newFormat(name string, in func(Numbers) string) Format { return Format{name, in(Current), in} }

// Check returns an [ErrOtherVersion] unless the version that was found is this program's.
// What is the thing that had it, such as "this worker". Early builds wrote no version.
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

// Read is [Format.Check] for what is stored, which may also be from a release. It returns
// the numbers of the latest build that writes the version.
func (f Format) Read(what, found string) (Numbers, error) {
	if found != f.Version {
		for _, n := range slices.Backward(Releases) {
			if f.In(n) == found {
				return n, nil
			}
		}
	}
	return Current, f.Check(what, found)
}
