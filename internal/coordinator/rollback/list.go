package rollback

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/twinstep/twinstep/internal/network/identity"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ListSuffix ends the name of a list's file.
const ListSuffix = ".revoked"

// A List lets a revocation outlive the ledger that it was made in. It has the tokens that have ended in any ledger, and the
// operators of the latest. Records hold no secret. Each node keeps a list off its disk and in the bucket, and so does whoever
// runs `token revoke`. The zero list is empty.
type List struct {
	tokens map[string]*pb.Token // by id
	// rank is one more than the epoch of the operators' ledger. Earlier releases mixed those of all ledgers, so theirs have none.
	rank int64
}

// NewList takes the records of a ledger of some epoch.
func NewList(epoch int64, tokens ...*pb.Token) List {
	l := List{map[string]*pb.Token{}, epoch + 1}
	for _, t := range tokens {
		l.tokens[t.Id] = t
	}
	return l
}

// Join gives the same list in whatever order, and however often, lists are joined.
func Join(lists ...List) List {
	all := List{tokens: map[string]*pb.Token{}}
	for _, l := range lists {
		all.rank = max(all.rank, l.rank)
	}
	for _, l := range lists {
		for id, t := range l.tokens {
			forgotten := t.Role == pb.Role_ROLE_OPERATOR && !t.Revoked && (l.rank == 0 || l.rank < all.rank)
			if old := all.tokens[id]; !forgotten && (old == nil || endsSooner(t, old)) {
				all.tokens[id] = t
			}
		}
	}
	return all
}

// Then joins a list to one that is known to be later, even if its epoch is lower, as when a restore has been taken back.
func (l List) Then(later List) List {
	if l.rank > later.rank {
		l.rank = 0
	}
	return Join(l, later)
}

func endsSooner(t, old *pb.Token) bool {
	return !old.Revoked && (t.Revoked || t.ExpiresMs != 0 && (old.ExpiresMs == 0 || t.ExpiresMs < old.ExpiresMs))
}

// Token returns the record that has an id, or nil.
func (l List) Token(id string) *pb.Token { return l.tokens[id] }

func (l List) sorted() []*pb.Token {
	return slices.SortedFunc(maps.Values(l.tokens), func(a, b *pb.Token) int { return cmp.Compare(a.Id, b.Id) })
}

func (l List) endsAny() bool {
	for _, t := range l.tokens {
		if t.Revoked || t.Role == pb.Role_ROLE_INVITATION && t.ExpiresMs != 0 {
			return true
		}
	}
	return false
}

// Format returns a list's file: the cluster's pin on the first line, and then the records. The
// rank and a checksum are in the place of the next page, where a release that the operator goes back to ignores them.
func (l List) Format(cluster identity.Pin) ([]byte, error) {
	text, err := protojson.Marshal(&pb.ListTokensResponse{Tokens: l.sorted(), NextPage: fmt.Appendf(nil, "%d %s", l.rank, l.sum())})
	return fmt.Appendf(nil, "%s\n%s\n", cluster, text), err
}

// ParseList undoes [List.Format].
func ParseList(text []byte) (pin string, _ List, _ error) {
	var kept pb.ListTokensResponse
	pin, records, _ := strings.Cut(string(text), "\n")
	err := protojson.Unmarshal([]byte(records), &kept)
	rankText, sum, summed := strings.Cut(string(kept.NextPage), " ") // earlier releases wrote no sum, and the earliest no rank
	rank, rankErr := strconv.ParseInt(cmp.Or(rankText, "0"), 10, 64)
	list := NewList(rank-1, kept.Tokens...)
	if err == nil && (rankErr != nil || summed && sum != list.sum()) {
		err = errors.New("it does not match its checksum")
	}
	return strings.TrimSpace(pin), list, err
}

// sum covers the fields that a restore goes by. It names them, since no encoding of a record is the same in every release.
func (l List) sum() string {
	sum := crc32.NewIEEE()
	fmt.Fprintln(sum, l.rank)
	for _, t := range l.sorted() {
		fmt.Fprintln(sum, t.Id, t.SecretDigest, int32(t.Role), t.Holder, t.Lab, t.Invitation, t.ExpiresMs, t.Revoked)
	}
	return fmt.Sprintf("%08x", sum.Sum32())
}
