package worker

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/worker/cache"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
)

func TestAWorkerNeitherDeletesNorReplacesItsOwnersFiles(t *testing.T) {
	for name, refused := range map[string]bool{"traces/station/2026.mseed": true, "traces/notes": true, "nodes": true, "status.json": true, "identity.pem": true, "inputs/sst.nc": false} {
		for _, usedBefore := range []bool{false, true} {
			cfg := Config{Dir: t.TempDir()}
			path := filepath.Join(cfg.Dir, name)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("hers"), 0o600)); err != nil {
				t.Fatal(err)
			}
			if usedBefore {
				os.WriteFile(filepath.Join(cfg.Dir, lockFile), nil, 0o600)
			}
			unlock, err := claimDir(cfg)
			if err == nil {
				tracestore.Open(filepath.Join(cfg.Dir, "traces"))
				cache.New(cache.Config{Dir: filepath.Join(cfg.Dir, inputsDir), Needs: func() cache.Needs { return cache.Needs{} }}).MakeRoom()
				unlock()
			}
			if _, gone := os.Stat(path); gone != nil || (err != nil) != (refused && !usedBefore) {
				t.Errorf("%s, in a worker's directory: %v; the start: %v; the file: %v", name, usedBefore, err, gone)
			}
		}
	}
}
