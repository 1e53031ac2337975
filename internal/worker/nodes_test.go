package worker

import (
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/network/identity"
)

func TestAWorkerDialsItsTokensAddressesAndThoseThatItWasLastTold(t *testing.T) {
	for dials, told := range map[string][]string{
		"a:1,b:1,c:1,d:1":     {"d:1,b:1,c:1", ""},
		"a:1,b:1,c:1,d:1,e:1": {"d:1,b:1,c:1", "d:1,e:1,c:1"},
		"a:1,b:1,c:1":         {"d:1,b:1,c:1", "a:1,b:1,c:1"},
	} {
		cfg := Config{Dir: t.TempDir(), Token: identity.Token{Nodes: []string{"a:1", "b:1", "c:1"}}}
		running := loadAddressBook(cfg)
		for _, list := range told {
			running.learn(list)
		}
		for _, book := range []*addressBook{running, loadAddressBook(cfg)} {
			if got := identity.FormatNodes(slices.Sorted(slices.Values(book.nodes))); got != dials {
				t.Errorf("after %v it dials %s", told, got)
			}
		}
	}
}
