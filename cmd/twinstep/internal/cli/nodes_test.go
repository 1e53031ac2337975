package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/network/identity"
)

func tokenAt(nodes string) identity.Token { return identity.Token{Nodes: identity.ParseNodes(nodes)} }

// dialledAfter returns the addresses that the holder of a token dials, once nodes have told it each of these lists.
func dialledAfter(t *testing.T, own string, told ...string) string {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	for _, nodes := range told {
		c, err := client.New(tokenAt(nodes).String())
		if err != nil {
			t.Fatal(err)
		}
		rememberNodes(c, tokenAt(own).String())
		c.Close()
	}
	token, _ := identity.ParseToken(withRememberedNodes(tokenAt(own).String()))
	return identity.FormatNodes(token.Nodes)
}

func TestAnAddressThatTheClusterHasLeftIsNoLongerDialled(t *testing.T) {
	const own, moved, again = "a:1,b:1,c:1", "d:1,b:1,c:1", "d:1,e:1,c:1"
	for want, told := range map[string][]string{moved: {moved}, again: {moved, again}, own: {moved, own}} {
		if got := dialledAfter(t, own, told...); got != want {
			t.Errorf("after %v it dials %s", told, got)
		}
	}
}

func TestATokenThatGoesThroughATunnelKeepsItsAddresses(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	token := tokenAt("t:1,t:2,t:3")
	os.MkdirAll(filepath.Dir(nodesFile(token)), 0o700)
	if err := os.WriteFile(nodesFile(token), []byte("a:1,b:1,c:1"), 0o600); err != nil || withRememberedNodes(token.String()) != token.String() {
		t.Errorf("it takes the list that an earlier build noted, or %v", err)
	}
}
