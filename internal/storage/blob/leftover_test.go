package blob

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStartDeletesNoFileOfTheOperatorsOwn(t *testing.T) {
	for name, stays := range map[string]bool{"drafts/paper.tex": true, "drafts/2026/a": true, "parts/list": true, "drafts/31415926": false} {
		dir := t.TempDir()
		path := filepath.Join(dir, name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, nil, 0o600))
		_, err := Open(dir)
		must(t, err)
		if _, err := os.Stat(path); (err == nil) != stays {
			t.Errorf("%s should stay: %v", name, stays)
		}
	}
}
