package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/blob"
)

// Move gives a node a new address, in the files that Init wrote in dir. The log
// knows nodes only by number, so nothing else has to change. If Move is
// interrupted, it can be repeated.
func Move(dir string, node int, address string) error {
	tokenPath := filepath.Join(dir, "admin.token")
	text, err := os.ReadFile(tokenPath)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBad, err)
	}
	token, err := identity.ParseToken(string(text))
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrBad, tokenPath, err)
	}
	if node < 1 || node > len(token.Nodes) {
		return fmt.Errorf("%w: there is no node %d in a cluster of %d", ErrBad, node, len(token.Nodes))
	}
	token.Nodes[node-1] = address
	if err := checkNodes(token.Nodes); err != nil {
		return err
	}

	files := map[string][]byte{tokenPath: []byte(token.String())}
	for i := range token.Nodes {
		path := filepath.Join(dir, fmt.Sprintf("node-%d.conf", i+1))
		cfg, err := Load(path)
		if err != nil {
			return err
		}
		cfg.Nodes = token.Nodes
		if files[path], err = json.MarshalIndent(cfg, "", "  "); err != nil {
			return err
		}
	}
	for path, text := range files {
		if err := replaceFile(path, append(text, '\n')); err != nil {
			return err
		}
	}
	return blob.SyncDir(dir)
}

// replaceFile never leaves a file half written: it may hold the only copy of a key.
func replaceFile(path string, data []byte) error {
	draft := path + ".new"
	if err := os.Remove(draft); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := writeSynced(draft, data); err != nil {
		return err
	}
	return os.Rename(draft, path)
}
