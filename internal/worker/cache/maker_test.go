package cache_test

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/worker/cache"
)

func TestAMakerSparesADownloadAndIsNeverBelieved(t *testing.T) {
	const size = 4 << 20
	right := noise(1, size)
	for name, test := range map[string]struct {
		made      []byte
		isDropped bool
		wantSent  int64
	}{
		"sound":         {right, false, 0},
		"another run's": {noise(2, 2*size), false, size},
		"dropped":       {right, true, size},
	} {
		s, maker, written := newStore(t), filepath.Join(t.TempDir(), "trace"), int64(0)
		ca := cache.New(cache.Config{Dir: s.dir, Find: s.find, Needs: func() cache.Needs { return s.needs }, Log: slog.New(slog.DiscardHandler),
			Make: func(to io.Writer, path string) error {
				f, err := os.Open(path)
				if err == nil {
					defer f.Close()
					written, err = io.Copy(to, f)
				}
				return err
			}})
		c := s.add(right)
		if err := os.WriteFile(maker, test.made, 0o600); err != nil {
			t.Fatal(err)
		}
		ca.KeepMaker(c, maker)
		if os.Remove(maker); test.isDropped {
			ca.DropSpare()
		}
		s.want(t, ca, c)
		if left, _ := filepath.Glob(filepath.Join(s.dir, "*.maker")); s.sent != test.wantSent || written > size || len(left) > 0 {
			t.Errorf("%s: %d bytes were made and %d sent, and it has left %v", name, written, s.sent, left)
		}
	}
}
