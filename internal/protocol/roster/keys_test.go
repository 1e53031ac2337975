package roster_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

func TestAMachinesOtherNamesAreThoseThatShareAKeyWithIt(t *testing.T) {
	p := newPlay(1)
	keys := func(m *roster.Member) [][]byte { return append([][]byte{m.Key}, m.FormerKeys...) }
	for range 500 {
		p.step(func() {
			p.Enrol(&ledgerpb.Enrol{Owner: p.pick("ann", "bob", roster.Referee), Name: p.pick("pc", "laptop", "box"), Key: fmt.Append(nil, p.rand.IntN(60))})
		})
		for _, r := range []*roster.Roster{p.Roster, p.reload()} {
			for id := uint32(1); r.Member(id) != nil; id++ {
				m := r.Member(id)
				var now, ever []*roster.Member
				had := func(key []byte) bool {
					return slices.ContainsFunc(keys(m), func(own []byte) bool { return bytes.Equal(key, own) })
				}
				for other := r.Member(1); other != nil; other = r.Member(other.Id + 1) {
					if other != m && m.Owner != roster.Referee && other.Owner != roster.Referee && slices.ContainsFunc(keys(other), had) {
						if ever = append(ever, other); bytes.Equal(m.Key, other.Key) {
							now = append(now, other)
						}
					}
				}
				if !slices.Equal(m.OtherNames(), now) || !slices.Equal(m.OtherNamesEver(), ever) {
					t.Fatalf("worker %d has the names %v and %v, want %v and %v", id, m.OtherNames(), m.OtherNamesEver(), now, ever)
				}
			}
		}
	}
}
