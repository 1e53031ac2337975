// Package receipt writes and verifies receipts, which show with no cluster at hand how
// a job or a whole batch ended, and the signed checkpoints of the log that they are proved against.
// docs/internals/receipts.md describes the formats.
package receipt

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/statement"
)

// Prefix is how every receipt begins.
const Prefix = `{"_type":`

// MaxBytes is more than any receipt takes.
const MaxBytes = 8 << 30

// checkVersion looks only at the one field that every version will have in the same place.
func checkVersion(text []byte) error {
	var first struct{ Predicate *struct{ Format string } }
	if json.NewDecoder(bytes.NewReader(text)).Decode(&first) != nil || first.Predicate == nil {
		return nil // it is no receipt of any version
	}
	_, err := format.Receipt.Read("this receipt", first.Predicate.Format)
	return err
}

// asIssued undoes what mail, editors and version control do to text: they change how lines
// end, and add or remove white space at the end. Neither can change what a receipt says.
func asIssued(text []byte) []byte {
	text = bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
	return append(bytes.TrimRight(text, " \t\n"), '\n')
}

// An Entry is a statement, and its place in the log.
type Entry struct {
	*statement.Statement
	Index int64
}

// A Cover is what the cluster says when it issues a receipt. It is signed, but is not in the log.
type Cover struct {
	Batch string `json:"batch"`
	// Jobs and Digest are those of the whole batch.
	Jobs   uint32        `json:"jobs"`
	Digest statement.Hex `json:"digest"`
	// OneJob is true for the receipt of one job. Otherwise the statements are
	// those of the jobs from position First up to, but not including, Next.
	OneJob bool   `json:"oneJob,omitempty"`
	First  uint32 `json:"first"`
	Next   uint32 `json:"next"`
	Issued string `json:"issued"`
	// Recalled names the jobs whose outputs are being checked again.
	Recalled []string `json:"recalled,omitempty"`
	// Lost names the jobs of which an output, an input or the program is not listed, since it was lost from storage. Of those that share one, it names the first.
	Lost []string `json:"lost,omitempty"`
	// Files has what is in each program, input and output, by the digest that the statements have for
	// it, in hex. Executables has the files that each program starts from. What has been dropped, or has too many names, is left out.
	Files       map[string]Listing `json:"files,omitempty"`
	Executables map[string]Listing `json:"executables,omitempty"`
	// Commands has each program's variables, and then the arguments that come before a job's own.
	Commands map[string][]string `json:"commands,omitempty"`
	// Sessions has, for each program, the variables that say who its user is, and their locale, time zone and numbers of threads.
	Sessions map[string][]string `json:"sessions,omitempty"`
	// Others says, for each program and by name, what else its jobs can find: links, listings, and files that are there but are not read.
	Others map[string]map[string]string `json:"others,omitempty"`
	// Listed has, for each such listing in the folder, the checksums of its names, in order. Its keys are PROGRAM/DIR/*.
	Listed map[string][]uint32 `json:"listed,omitempty"`
	// Runnable has the names of those of the Files whose mode lets them be run. It is nil in a receipt from before version 3.
	Runnable map[string][]string `json:"runnable,omitzero"`
	// Asked has, by job, its report of the names that it found missing: see package asked.
	Asked map[string]statement.Hex `json:"asked,omitempty"`
}

// A Receipt is some statements that have been found to be in a cluster's log: that of one job, or those of every job of a batch.
type Receipt struct {
	Cover
	Entries []Entry
	// Anyone can make a CA, so the receipt is worth only as much as the reader's trust
	// in that of its checkpoint. Of several, this is the oldest.
	Checkpoint *Checkpoint
}

// Verify checks every byte of a receipt, apart from white space at its end. It need not be one for accepted outputs:
// that is for [Receipt.Objection] to say.
//
// No job can be left out of a batch's receipt. Each part is signed as a whole, with the positions
// of its jobs and the size of the batch, and the parts must follow each other from the first job to the last.
func Verify(text []byte) (*Receipt, error) {
	if err := checkVersion(text); err != nil {
		return nil, err
	}
	r, text, err := verifyPart(asIssued(text))
	for err == nil && len(text) > 0 {
		var next *Receipt
		if next, text, err = verifyPart(text); err == nil {
			err = r.join(next)
		}
	}
	if err != nil {
		return nil, err
	}
	if !r.OneJob && (r.First != 0 || r.Next != r.Jobs) {
		return nil, fmt.Errorf("it is not whole: it has only jobs %d to %d of the batch's %d", r.First+1, r.Next, r.Jobs)
	}
	return r, nil
}

func (r *Receipt) join(next *Receipt) error {
	switch {
	case r.OneJob || next.OneJob || next.Checkpoint.CA != r.Checkpoint.CA || next.Batch != r.Batch || !bytes.Equal(next.Digest, r.Digest):
		return errors.New("it is put together from several receipts")
	case (next.Runnable == nil) != (r.Runnable == nil):
		return errors.New("it is put together from receipts of several versions")
	case next.First != r.Next:
		return fmt.Errorf("it is not whole: job %d follows job %d", next.First+1, r.Next)
	}
	// A part from before an alarm must not pass for as recent as the others.
	if r.Issued = min(r.Issued, next.Issued); next.Checkpoint.N < r.Checkpoint.N {
		r.Checkpoint = next.Checkpoint
	}
	r.Next, r.Entries, r.Recalled = next.Next, append(r.Entries, next.Entries...), append(r.Recalled, next.Recalled...)
	r.Lost = append(r.Lost, next.Lost...)
	maps.Copy(r.Files, next.Files)
	maps.Copy(r.Executables, next.Executables)
	maps.Copy(r.Commands, next.Commands)
	maps.Copy(r.Others, next.Others)
	maps.Copy(r.Runnable, next.Runnable)
	maps.Copy(r.Sessions, next.Sessions)
	maps.Copy(r.Listed, next.Listed)
	maps.Copy(r.Asked, next.Asked)
	return nil
}

// Objection returns why a receipt does not vouch for an output of each of its jobs, or nil if it does.
// It gives one reason, which is an alarm if there is any.
func (r *Receipt) Objection() (first error) {
	var alarm error
	var jobs uint32
	for _, e := range r.Entries {
		err := e.Objection()
		if first = cmp.Or(first, err); e.Kind == statement.Alarm {
			alarm = cmp.Or(alarm, err)
		}
		if u := e.Unstarted; u != nil {
			jobs += u.Last - u.First + 1
		} else if err != nil {
			jobs++
		}
	}
	if first == nil || r.OneJob {
		return first
	}
	return fmt.Errorf("there is no output to rely on for %d of the %d jobs: %w", jobs, r.Jobs, cmp.Or(alarm, first))
}

// Lack returns an error if the receipt cannot vouch for some true files, since the cluster could not read them.
func (r *Receipt) Lack() error {
	if r.Lost == nil {
		return nil
	}
	return fmt.Errorf("the receipt does not list all the files of the job %s, since its output, an input or its program was lost from storage", r.Lost[0])
}

// Objection returns why a statement vouches for no output, or nil if it does.
func (e Entry) Objection() error {
	switch {
	case e.Kind == statement.Alarm:
		return fmt.Errorf("the output of %s/%s has an alarm, and is wrong: %s", e.Batch, e.Job, e.Reason)
	case e.Unstarted != nil:
		return fmt.Errorf("jobs %d to %d of %s never started: %s", e.Unstarted.First+1, e.Unstarted.Last+1, e.Batch, e.Reason)
	case e.Kind != statement.Accepted:
		return fmt.Errorf("%s/%s is %s, and has no output: %s", e.Batch, e.Job, e.Outcome, e.Reason)
	}
	return nil
}
