package ledger

import (
	"crypto/sha256"

	"golang.org/x/mod/sumdb/tlog"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Progress counts what a ledger has confirmed to people: what they asked for, and outcomes and alarms.
type Progress struct {
	Asked      uint64
	Statements int64
}

// ReadProgress returns how far a ledger has come.
func ReadProgress(r Reader) Progress {
	c := get[ledgerpb.Counters](r, counters.key())
	return Progress{c.GetHistory(), c.GetStatements()}
}

// ConfirmedSince reports whether a ledger has an outcome, or a caller's command, that it lacked at some point. What a restore or --lost does has no token.
func ConfirmedSince(r Reader, p Progress) bool {
	for _, e := range ReadHistory(r, key(nil).u64(p.Asked+1)) {
		if e.Token != "" {
			return true
		}
	}
	return ReadProgress(r).Statements > p.Statements
}

// ReadDigestAt returns a digest of the last records at that point, or nil if the ledger has not come so far.
// Those records have their times in them, so two ledgers that have parted have different digests.
func ReadDigestAt(r Reader, p Progress) []byte {
	if now := ReadProgress(r); now.Asked < p.Asked || now.Statements < p.Statements {
		return nil
	}
	digest := sha256.New()
	asked, _ := r.Get(history.key().u64(p.Asked))
	digest.Write(asked)
	if p.Statements > 0 {
		leaf := readLogHash(r, tlog.StoredHashIndex(0, p.Statements-1))
		digest.Write(leaf[:])
	}
	return digest.Sum(nil)
}

// ReadFirstMs returns when somebody first asked this ledger for anything, or 0.
func ReadFirstMs(r Reader) int64 { return get[pb.HistoryEntry](r, history.key().u64(1)).GetAtMs() }
