package worker

import (
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/network/identity"
)

func TestAWorkerStaysAwayFromAnAddressThatTheClusterHasLeft(t *testing.T) {
	type answer struct{ from, told string }
	for name, c := range map[string]struct {
		answers []answer
		dials   string
	}{
		"a move":            {[]answer{{"b:1", "d:1,b:1,c:1"}}, "b:1,c:1,d:1"},
		"two moves":         {[]answer{{"b:1", "d:1,b:1,c:1"}, {"d:1", "d:1,e:1,c:1"}}, "c:1,d:1,e:1"},
		"a move taken back": {[]answer{{"b:1", "d:1,b:1,c:1"}, {"b:1", "a:1,b:1,c:1"}}, "a:1,b:1,c:1"},
		"a tunnel":          {[]answer{{"a:1", "d:1,b:1,c:1"}}, "a:1,b:1,c:1,d:1"},
		"a rehearsal":       {[]answer{{"a:1", "a:1,x:1,y:1"}}, "a:1,b:1,c:1,x:1,y:1"},
		"no list":           {[]answer{{"a:1", ""}}, "a:1,b:1,c:1"},
	} {
		book := loadAddressBook(Config{Dir: t.TempDir(), Token: identity.Token{Nodes: []string{"a:1", "b:1", "c:1"}}})
		for _, a := range c.answers {
			book.learn(a.from, a.told)
		}
		if got := identity.FormatNodes(slices.Sorted(slices.Values(book.nodes))); got != c.dials {
			t.Errorf("after %s it dials %s", name, got)
		}
	}
}
