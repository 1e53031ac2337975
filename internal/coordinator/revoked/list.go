// Package revoked lets a revocation outlive the ledger that it was made in.
//
// A backup lacks the revocations that came after it. So the records of ended tokens, which hold no secret, are
// also kept in lists: by each node off its disk, in the bucket, and by whoever runs `token revoke`. A restored
// ledger ends every token that any list shows as ended.
package revoked

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Suffix ends the name of a list's file.
const Suffix = ".revoked"

// A List has, by id, the record of each token that gives it the earliest end.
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

// Parse undoes [List.Format].
func Parse(text []byte) (pin string, _ []*pb.Token, _ error) {
	var kept pb.ListTokensResponse
	pin, records, _ := strings.Cut(string(text), "\n")
	err := protojson.Unmarshal([]byte(records), &kept)
	return strings.TrimSpace(pin), kept.Tokens, err
}

// Amend ends the listed tokens in a restored ledger that is not running yet, and returns the ids of those that were valid.
func (l List) Amend(w ledger.Writer) (ids []string) {
	var seed [32]byte
	rand.Read(seed[:])
	return ledger.RevokeAgain(w, l.Sorted(), time.Now().UnixMilli(), seed)
}
