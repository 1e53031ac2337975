package worker

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// claimDir is lockDir for one that the owner has chosen. It refuses a directory that no worker has used, if it has files that a worker would replace or delete.
func claimDir(cfg Config) (unlock func(), _ error) {
	if lock, err := os.Stat(filepath.Join(cfg.Dir, lockFile)); err == nil && lock.Mode().IsRegular() && lock.Size() == 0 || loadCredentials(cfg).wasSaved {
		return lockDir(cfg)
	}
	for _, name := range []string{"identity.pem", "nodes", "mark", statusFile, "traces"} {
		path := filepath.Join(cfg.Dir, name)
		info, err := os.Stat(path)
		entries, _ := os.ReadDir(path)
		if err == nil && !info.IsDir() && info.Size() > 0 || slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() != "lost+found" }) {
			return nil, fmt.Errorf("%s is not a worker's, and a worker needs that name: give it a directory of its own, such as --data %s", path, filepath.Join(cfg.Dir, "twinstep"))
		}
	}
	return lockDir(cfg)
}
