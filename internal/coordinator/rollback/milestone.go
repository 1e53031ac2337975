package rollback

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
)

// A milestone is how far a ledger has come. Only a node can sign one, so a caller can stop a node only with true proof of a loss.
type milestone struct {
	History string          `json:",omitempty"`
	At      ledger.Progress `json:",omitzero"`
	Digest  []byte          `json:",omitempty"`

	// Epoch is explained at [lineage]. Wrote says that the history has confirmed something since it began.
	Epoch int64 `json:",omitempty"`
	Wrote bool  `json:",omitempty"`

	// These show whether the operator has given writes up since. A lone node has an [era]. A cluster
	// counts Overrides in its log, and its BeganMs is when the node started.
	Era       string `json:",omitempty"`
	BeganMs   int64
	Overrides uint64 `json:",omitempty"`

	// Earlier releases wrote these in place of Epoch and Wrote. See [Judge.isOldProof].
	FirstMs  int64    `json:",omitempty"`
	Replaces []string `json:",omitempty"`
}

// Milestone returns one that covers all that this node has applied, or "" while it is catching up. It is also "" until a restored
// ledger has confirmed something. That may be taken back, so callers must keep their milestones of the ledger before it.
func (j *Judge) Milestone() string {
	if signed, wrote := j.sign(); wrote {
		return signed
	}
	return ""
}

// MilestoneForRivals is [Judge.Milestone], whether or not the ledger has confirmed anything. See [Judge.Meet].
func (j *Judge) MilestoneForRivals() string {
	signed, _ := j.sign()
	return signed
}

func (j *Judge) sign() (signed string, wrote bool) {
	if !j.ledger.Ready() {
		return "", false
	}
	// This is read first. A milestone must not claim entries for a time after the operator gave them up.
	overrides, history := j.ledger.Status().Overrides, j.ledger.History()
	j.view(func(r ledger.Reader) {
		at := ledger.ReadProgress(r)
		// A ledger that has confirmed nothing may be on the wrong disks, and its milestone would displace the proof.
		if at == (ledger.Progress{}) || at == j.latest.At && overrides == j.latest.Overrides {
			return
		}
		j.lineage.readChoices(r)
		j.latest = milestone{
			History: history, At: at, Digest: ledger.ReadDigestAt(r, at), Era: j.era.ID, BeganMs: j.era.BeganMs, Overrides: overrides,
			Epoch: j.lineage.epoch, Wrote: !replica.WasRestored(history) || ledger.ConfirmedSince(r, j.lineage.restoredAt),
		}
		series := j.era.ID
		if !j.lone() {
			series = fmt.Sprintf("%.8s-%d", history, overrides)
		}
		text, _ := json.Marshal(j.latest) // it has only plain fields
		j.signed = identity.FormatMark(series, at.Asked+uint64(at.Statements), base64.RawURLEncoding.EncodeToString(append(mac(j.key, text), text...)))
	})
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.signed, j.latest.Wrote
}

// open fails for whatever no node of this cluster has signed.
func (j *Judge) open(signed string) (m milestone, ok bool) {
	m, text, tag := split(signed)
	return m, hmac.Equal(tag, mac(j.key, text)) && m.History != ""
}

// EpochOf is for the holder of a milestone, who cannot check it.
func EpochOf(signed string) int64 {
	m, _, _ := split(signed)
	return m.Epoch
}

func split(signed string) (m milestone, text, tag []byte) {
	data, err := base64.RawURLEncoding.DecodeString(signed[strings.LastIndex(signed, ".")+1:])
	if err != nil || len(data) < sha256.Size || json.Unmarshal(data[sha256.Size:], &m) != nil {
		return milestone{}, nil, nil
	}
	return m, data[sha256.Size:], data[:sha256.Size]
}

func mac(key []byte, parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, key)
	for _, part := range parts {
		mac.Write(part)
	}
	return mac.Sum(nil)
}
