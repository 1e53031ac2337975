package receipt

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/statement"
)

const (
	proofHeader = "c2sp.org/tlog-proof@v1\nindex "
	// No other line can start like this one, since all that a user chooses is inside JSON.
	signatureLine = "\nsignature "
)

var errAltered = errors.New("it is not a receipt, or has been altered")

// A part is what a node issues at one time. A job's receipt is one part, and a batch's is one or more.
// It has sections with an empty line between them: each statement and its proof, as in c2sp.org/tlog-proof,
// then the checkpoint, certificates in PEM, and the cover. The last line signs all of that.
//
// The log's key makes that signature. It cannot be mistaken for a checkpoint's, since a part begins
// with [Prefix] and a checkpoint with the name of the log.
type part struct {
	records      []record
	checkpoint   string
	certificates [][]byte // the CA's, the log's, and one for each of the workers' keys
	cover        Cover
}

type record struct {
	statement []byte
	index     int64
	proof     tlog.RecordProof
}

func (p *part) encode(key ed25519.PrivateKey) (text []byte) {
	for _, r := range p.records {
		text = fmt.Appendf(text, "%s\n%s%d\n", r.statement, proofHeader, r.index)
		for _, hash := range r.proof {
			text = fmt.Appendln(text, hash)
		}
		text = append(text, '\n')
	}
	text = fmt.Appendln(text, p.checkpoint)
	for _, der := range p.certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	cover, _ := json.MarshalIndent(p.cover, "", " ") // it holds nothing that could fail
	text = fmt.Appendf(text, "\n%s", cover)
	return fmt.Appendf(text, "%s%x\n", signatureLine, ed25519.Sign(key, text))
}

// decode reads what a part's last line signs. It may read loosely, because that signature covers every byte.
func decode(signed []byte) (p *part, ok bool) {
	const closingSections = 4 // the checkpoint has an empty line of its own
	sections := strings.Split(string(signed), "\n\n")
	p = &part{cover: Cover{Files: map[string]Listing{}, Executables: map[string]Listing{}, Commands: map[string][]string{}, Others: map[string]map[string]string{}}}
	p.cover.Asked, p.cover.Sessions, p.cover.Listed = map[string]statement.Hex{}, map[string][]string{}, map[string][]uint32{}
	p.cover.Times = map[string][]int64{}
	for ; len(sections) > closingSections; sections = sections[2:] {
		r := record{statement: []byte(sections[0] + "\n")}
		index, hashes, _ := strings.Cut(strings.TrimPrefix(sections[1], proofHeader), "\n")
		r.index, _ = strconv.ParseInt(index, 10, 64)
		for line := range strings.FieldsSeq(hashes) {
			hash, _ := tlog.ParseHash(line)
			r.proof = append(r.proof, hash)
		}
		p.records = append(p.records, r)
	}
	if len(sections) != closingSections || p.records == nil {
		return nil, false
	}
	p.checkpoint = sections[0] + "\n\n" + sections[1] + "\n"
	for block, rest := pem.Decode([]byte(sections[2])); block != nil; block, rest = pem.Decode(rest) {
		p.certificates = append(p.certificates, block.Bytes)
	}
	ok = json.Unmarshal([]byte(sections[3]), &p.cover) == nil && p.cover.Files != nil && p.cover.Executables != nil && p.cover.Commands != nil && p.cover.Others != nil &&
		p.cover.Asked != nil && p.cover.Sessions != nil && p.cover.Listed != nil
	return p, ok && len(p.certificates) >= 2
}

// A signatory is a worker's key, under the names that a statement or a certificate gives it.
type signatory struct{ owner, worker, key string }

// verifyPart checks the first part of a receipt, and returns what follows it.
func verifyPart(text []byte) (r *Receipt, rest []byte, err error) {
	signed, rest, _ := bytes.Cut(text, []byte(signatureLine))
	line, rest, _ := bytes.Cut(rest, []byte("\n"))
	p, ok := decode(signed)
	if !ok {
		return nil, nil, errAltered
	}
	ca, log := p.certificates[0], p.certificates[1]
	key, _, err := identity.CheckLog(ca, log)
	if err != nil {
		return nil, nil, err
	}
	if signature, _ := hex.DecodeString(string(line)); hex.EncodeToString(signature) != string(line) || !ed25519.Verify(key, signed, signature) {
		return nil, nil, errAltered
	}
	r = &Receipt{Cover: p.cover}
	if r.Checkpoint, err = OpenCheckpoint(p.checkpoint, ca, log); err != nil {
		return nil, nil, err
	}
	certified := map[signatory]bool{}
	for _, certificate := range p.certificates[2:] {
		w, _, err := identity.CheckWorker(ca, certificate)
		if err != nil {
			return nil, nil, err
		}
		certified[signatory{w.Owner, w.Name, string(w.Key)}] = true
	}
	for _, record := range p.records {
		s, err := record.verify(r.Checkpoint, certified)
		if err != nil {
			return nil, nil, err
		}
		r.Entries = append(r.Entries, Entry{s, record.index})
	}
	return r, rest, nil
}

func (r record) verify(c *Checkpoint, certified map[signatory]bool) (*statement.Statement, error) {
	if tlog.CheckRecord(r.proof, c.N, c.Hash, r.index, tlog.RecordHash(r.statement)) != nil {
		return nil, errors.New("its statement is not in the cluster's log")
	}
	s, err := statement.Decode(r.statement)
	if err != nil {
		return nil, fmt.Errorf("its statement: %w", err)
	}
	for _, commitment := range s.Signers() {
		if !certified[signatory{commitment.Owner, commitment.Worker, string(commitment.Key)}] {
			return nil, fmt.Errorf("it has no certificate for the key of %s/%s", commitment.Owner, commitment.Worker)
		}
	}
	return s, s.Check()
}
