package rollback

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ListSuffix ends the name of a list's file.
const ListSuffix = ".revoked"

// A List lets a revocation outlive the ledger that it was made in. It has, by id, the record of each token that gives it the earliest end.
// Records hold no secret. Each node keeps a list off its disk and in the bucket, and so does whoever runs `token revoke`.
type List map[string]*pb.Token

// Add keeps of two records the one that ends sooner.
func (l List) Add(tokens ...*pb.Token) {
	for _, t := range tokens {
		old := l[t.Id]
		if old == nil || !old.Revoked && (t.Revoked || t.ExpiresMs != 0 && (old.ExpiresMs == 0 || t.ExpiresMs < old.ExpiresMs)) {
			l[t.Id] = t
		}
	}
}

// Sorted is in the order of the ids.
func (l List) Sorted() []*pb.Token {
	return slices.SortedFunc(maps.Values(l), func(a, b *pb.Token) int { return cmp.Compare(a.Id, b.Id) })
}

// Format returns a list's file: the cluster's pin on the first line, and then the records.
func (l List) Format(cluster identity.Pin) ([]byte, error) {
	text, err := protojson.Marshal(&pb.ListTokensResponse{Tokens: l.Sorted()})
	return fmt.Appendf(nil, "%s\n%s\n", cluster, text), err
}

// ParseList undoes [List.Format].
func ParseList(text []byte) (pin string, _ []*pb.Token, _ error) {
	var kept pb.ListTokensResponse
	pin, records, _ := strings.Cut(string(text), "\n")
	err := protojson.Unmarshal([]byte(records), &kept)
	return strings.TrimSpace(pin), kept.Tokens, err
}

// Amend ends the listed tokens in a restored ledger that is not running yet, and returns the ids of those that were valid.
func (l List) Amend(w ledger.Writer) (ids []string) {
	commands := ledger.Load(w).ToRevokeAgain(l.Sorted())
	apply(w, commands...)
	after := ledger.Load(w)
	for _, c := range commands {
		if t := after.TokenByID(c.GetRevokeTokens().GetId()); t != nil && (t.Revoked || roster.Expired(t, time.Now().UnixMilli())) {
			ids = append(ids, t.Id)
		}
	}
	return ids
}
