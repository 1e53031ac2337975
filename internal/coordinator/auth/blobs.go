package auth

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A digest is no secret: it is printed in receipts and papers. So a lab reads only the
// blobs that its own batches and programs name. And before they may name a new one,
// the lab has to send all of its bytes, even if another lab has stored the same.

const uploaderPrefix = "token "

// AuthorizeBlob is for a token's request for a blob. It returns the uploader's name.
func (g *Guard) AuthorizeBlob(r *http.Request, d blob.Digest, upload bool, size int64) (string, error) {
	rule := mayReadOrOwn
	if upload {
		rule = maySubmit
	}
	if size > content.MaxPackBytes {
		return "", fmt.Errorf("an input has at most %d bytes", int64(content.MaxPackBytes))
	}
	c, err := g.admit(r, rule)
	named := func(d blob.Digest) (named bool) {
		if c.Owner() == "" {
			return g.named(c.Token, d)
		}
		g.inOwnersTurn(r.Context(), c.Owner(), func() { named = g.named(c.Token, d) })
		return named
	}
	switch {
	case err != nil:
		return "", err
	case upload && !g.account(c.Token.Id).mayUpload(d, size, time.Now(), named):
		return "", errors.New("this token has uploaded too much that no job uses")
	case !upload && (c.Lab() != labs.All || c.Owner() != "") && !named(d):
		return "", errors.New("nothing that this token can read has that blob")
	}
	return uploaderPrefix + c.Token.Id, nil
}

// named reports whether a record that the token can read names a blob.
func (g *Guard) named(token *pb.Token, d blob.Digest) (named bool) {
	g.ledger.View(func(l *ledger.Ledger, r ledger.Reader) {
		switch c := (Caller{Token: token}); {
		case c.Owner() != "":
			named = inEvidenceAgainst(l, r, c.Owner(), d)
		case c.Lab() != labs.All:
			named = ledger.LabHasBlob(r, c.Lab(), d[:])
		default:
			named = ledger.ReadBlob(r, d[:]) != nil
		}
	})
	return named
}

func inEvidenceAgainst(l *ledger.Ledger, r ledger.Reader, owner string, d blob.Digest) bool {
	for _, w := range l.Workers() {
		if w.Owner != owner || w.Faults == 0 {
			continue
		}
		for _, v := range ledger.FindVerdicts(r, 0, w.Id, nil) {
			// The worker was given all of the job's inputs, and evidence that leaves the state out has them in its place.
			e := ledger.ReadEvidence(r, v.Id)
			if e != nil && slices.ContainsFunc(append(evidence.BlobsOf(e), content.InputBlobs(trace.WholeRun(e.GetTask().GetSpec()))...), func(c *pb.Content) bool { return bytes.Equal(c.Sha256, d[:]) }) {
				return true
			}
		}
	}
	return false
}

// MayName reports whether a token may put a blob into a batch or a program.
func (g *Guard) MayName(token *pb.Token, d blob.Digest) bool {
	if token.GetLab() == "" {
		return true
	}
	a := g.account(token.Id)
	a.mu.Lock()
	sent := a.unnamed[d].sent
	a.mu.Unlock()
	return sent || g.named(token, d)
}

// MustSend reports whether an uploader has yet to show that it has a blob's bytes.
func (g *Guard) MustSend(uploader string, d blob.Digest) bool {
	var token *pb.Token
	if id, isToken := strings.CutPrefix(uploader, uploaderPrefix); isToken {
		g.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { token = &pb.Token{Id: id, Lab: l.TokenByID(id).GetLab()} })
	}
	return !g.MayName(token, d)
}

// OriginOf returns the account of an uploader that is a token.
func OriginOf(uploader string) blob.Origin {
	if id, isToken := strings.CutPrefix(uploader, uploaderPrefix); isToken {
		return blob.Origin{Party: id, Submitter: true}
	}
	return blob.Origin{}
}

// HasSent notes that an upload is complete.
func (g *Guard) HasSent(uploader string, d blob.Digest) {
	if id, isToken := strings.CutPrefix(uploader, uploaderPrefix); isToken {
		a := g.account(id)
		a.mu.Lock()
		defer a.mu.Unlock()
		if u, counted := a.unnamed[d]; counted {
			u.sent = true
			a.unnamed[d] = u
		}
	}
}
