// Package receipt writes and verifies receipts, which show with no cluster at hand how
// a job ended, and the signed checkpoints of the log that they are proved against.
// docs/receipts.md describes the formats.
package receipt

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/statement"
)

// Prefix is how every receipt begins.
const Prefix = `{"_type":`

// MaxBytes is more than any receipt takes.
const MaxBytes = 64 << 20

const proofHeader = "c2sp.org/tlog-proof@v1\nindex "

// A file has three parts, with an empty line between them: the statement, its proof as
// in c2sp.org/tlog-proof, and certificates in PEM.
type file struct {
	statement    []byte
	index        int64
	proof        tlog.RecordProof
	checkpoint   string
	certificates [][]byte // the CA's, the log's, and one for each commitment
}

func (f *file) encode() []byte {
	text := fmt.Appendf(nil, "%s\n%s%d\n", f.statement, proofHeader, f.index)
	for _, hash := range f.proof {
		text = fmt.Appendln(text, hash)
	}
	text = fmt.Appendf(text, "\n%s\n", f.checkpoint)
	for _, der := range f.certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return text
}

// decode reads loosely, and then requires that the file is exactly what encode writes.
func decode(text []byte) (f *file, ok bool) {
	// The proof and the checkpoint each have an empty line of their own.
	parts := strings.SplitAfterN(string(text), "\n\n", 5)
	if len(parts) != 5 {
		return nil, false
	}
	f = &file{statement: []byte(strings.TrimSuffix(parts[0], "\n")), checkpoint: strings.TrimSuffix(parts[2]+parts[3], "\n")}
	index, hashes, _ := strings.Cut(strings.TrimPrefix(parts[1], proofHeader), "\n")
	f.index, _ = strconv.ParseInt(index, 10, 64)
	for line := range strings.FieldsSeq(hashes) {
		hash, _ := tlog.ParseHash(line)
		f.proof = append(f.proof, hash)
	}
	for block, rest := pem.Decode([]byte(parts[4])); block != nil; block, rest = pem.Decode(rest) {
		f.certificates = append(f.certificates, block.Bytes)
	}
	return f, len(f.certificates) >= 2 && bytes.Equal(f.encode(), text)
}

// checkVersion looks only at the one field that every version will have in the same place.
func checkVersion(text []byte) error {
	var first struct{ Predicate *struct{ Format string } }
	if json.NewDecoder(bytes.NewReader(text)).Decode(&first) != nil || first.Predicate == nil {
		return nil // it is no receipt of any version
	}
	return format.Receipt.Check("this receipt", first.Predicate.Format)
}

// asIssued undoes what mail, editors and version control do to text: they change how lines
// end, and add or remove white space at the end. Neither can change what a receipt says.
func asIssued(text []byte) []byte {
	text = bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
	return append(bytes.TrimRight(text, " \t\n"), '\n')
}

// A Receipt is a statement that has been found to be in a cluster's log.
type Receipt struct {
	*statement.Statement
	Index int64
	// Anyone can make a CA, so the receipt is worth only as much as the reader's trust
	// in that of its checkpoint.
	Checkpoint *Checkpoint
}

// Verify checks every byte of a receipt, apart from white space at its end. It need not be one for an accepted output:
// that is for [Receipt.CheckOutput] to say.
func Verify(text []byte) (*Receipt, error) {
	if err := checkVersion(text); err != nil {
		return nil, err
	}
	f, ok := decode(asIssued(text))
	if !ok {
		return nil, errors.New("it is not a receipt, or has been altered")
	}
	ca, workers := f.certificates[0], f.certificates[2:]
	c, err := OpenCheckpoint(f.checkpoint, ca, f.certificates[1])
	if err != nil {
		return nil, err
	}
	if tlog.CheckRecord(f.proof, c.N, c.Hash, f.index, tlog.RecordHash(f.statement)) != nil {
		return nil, errors.New("its statement is not in the cluster's log")
	}
	s, err := statement.Decode(f.statement)
	if err != nil {
		return nil, fmt.Errorf("its statement: %w", err)
	}
	if len(workers) != len(s.Commitments) {
		return nil, errors.New("it does not have one certificate for each worker")
	}
	for i, commitment := range s.Commitments {
		w, _, err := identity.CheckWorker(ca, workers[i])
		if err != nil {
			return nil, err
		}
		if w.Owner != commitment.Owner || w.Name != commitment.Worker || !bytes.Equal(w.Key, commitment.Key) {
			return nil, fmt.Errorf("the key of %s/%s is not the one in its certificate", commitment.Owner, commitment.Worker)
		}
	}
	if err := s.Check(); err != nil {
		return nil, err
	}
	return &Receipt{s, f.index, c}, nil
}

// Objection returns why a receipt vouches for no output, or nil if it does.
func (r *Receipt) Objection() error {
	switch {
	case r.Kind == statement.Alarm:
		return fmt.Errorf("the output of %s/%s has an alarm, and is wrong: %s", r.Batch, r.Job, r.Reason)
	case r.Unstarted != nil:
		return fmt.Errorf("jobs %d to %d of %s never started: %s", r.Unstarted.First+1, r.Unstarted.Last+1, r.Batch, r.Reason)
	case r.Kind != statement.Accepted:
		return fmt.Errorf("%s/%s is %s, and has no output: %s", r.Batch, r.Job, r.Outcome, r.Reason)
	}
	return nil
}
