package config

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/durable"
)

// Move gives a node a new address, in the files that Init wrote in dir. The log
// knows nodes only by number, so nothing else has to change. If Move is
// interrupted, it can be repeated.
func Move(dir string, node int, address string) error {
	token, err := readAdminToken(dir)
	if err != nil {
		return err
	}
	if node < 1 || node > len(token.Nodes) {
		return fmt.Errorf("%w: there is no node %d in a cluster of %d", ErrBad, node, len(token.Nodes))
	}
	token.Nodes[node-1] = address
	return rewrite(dir, token, len(token.Nodes))
}

// Grow adds nodes to the files that Init wrote in dir, and returns the addresses
// of all. If it is interrupted, it can be repeated.
func Grow(dir string, addresses []string) ([]string, error) {
	token, err := readAdminToken(dir)
	if err != nil {
		return nil, err
	}
	had := len(token.Nodes)
	if repeated := had > len(addresses) && slices.Equal(token.Nodes[had-len(addresses):], addresses); !repeated {
		token.Nodes = append(token.Nodes, addresses...)
	}
	return token.Nodes, rewrite(dir, token, had)
}

func readAdminToken(dir string) (identity.Token, error) {
	path := filepath.Join(dir, "admin.token")
	text, err := os.ReadFile(path)
	if err != nil {
		return identity.Token{}, fmt.Errorf("%w: %w", ErrBad, err)
	}
	token, err := identity.ParseToken(string(text))
	if err != nil {
		return token, fmt.Errorf("%w: %s: %w", ErrBad, path, err)
	}
	return token, nil
}

// rewrite puts the token's nodes in every file. The nodes past those that the
// cluster had get the settings of node 1.
func rewrite(dir string, token identity.Token, had int) error {
	if err := checkNodes(token.Nodes); err != nil {
		return err
	}
	path := func(node int) string { return filepath.Join(dir, fmt.Sprintf("node-%d.conf", node)) }
	files := map[string][]byte{}
	for node := 1; node <= len(token.Nodes); node++ {
		model := node
		if node > had {
			model = 1
		}
		cfg, err := Load(path(model))
		if err != nil {
			return err
		}
		cfg.Node, cfg.Nodes = node, token.Nodes
		if files[path(node)], err = json.MarshalIndent(cfg, "", "  "); err != nil {
			return err
		}
	}
	for path, text := range files { // none is ever half written: it may hold the only copy of a key
		if err := durable.Replace(path, append(text, '\n'), 0o600); err != nil {
			return err
		}
	}
	// The token goes last, since a repeat expects a file for each node that it lists.
	if err := durable.SyncDir(dir); err != nil {
		return err
	}
	if err := durable.Replace(filepath.Join(dir, "admin.token"), []byte(token.String()+"\n"), 0o600); err != nil {
		return err
	}
	return durable.SyncDir(dir)
}
