package config

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestACallerKeepsAnAddressUnlessItIsKnownToBeRetired(t *testing.T) {
	dir := t.TempDir()
	list := func(hosts string) (nodes []string) {
		for _, host := range hosts {
			nodes = append(nodes, string(host)+":7400")
		}
		return nodes
	}
	if err := Init(dir, list("abc")); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		nodes string
		told  map[string]string // by what the caller believes
	}{
		{"abc", map[string]string{"abd": "abd", "abc": "abc", "a": "abc", "xyc": "abc", "bac": "abc"}},
		{"abd", map[string]string{"abc": "abd", "abe": "abe"}},
		{"abe", map[string]string{"abc": "abe", "abd": "abe"}},
		{"abc", map[string]string{"abc": "abc", "abe": "abc"}},
	} {
		_, setErr := SetNodes(dir, list(step.nodes))
		cfg, err := Load(filepath.Join(dir, "node-2.conf"))
		if setErr != nil || err != nil {
			t.Fatal(setErr, err)
		}
		for believed, want := range step.told {
			if got := strings.Join(cfg.NodesFor(list(believed)), ","); got != strings.Join(list(want), ",") {
				t.Errorf("the nodes %s tell a caller who believes %s: %s", step.nodes, believed, got)
			}
		}
	}
}
