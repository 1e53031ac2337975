package config

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/replica"
)

// SetNodes puts the addresses of all the nodes in the files that Init wrote in dir, and returns
// those that the files had. A node that moves also gets a higher number in [Config.Moves].
// If it is interrupted, it can be repeated.
//
// It either adds nodes or moves one. Any other list is more likely a mistake, such as the
// old addresses in another order, which would give two nodes each other's place.
func SetNodes(dir string, nodes []string) (before []string, err error) {
	token, err := readAdminToken(dir)
	if err != nil {
		return nil, err
	}
	before, token.Nodes = token.Nodes, nodes
	changes := min(len(nodes)-len(before), 1)
	for i := range min(len(nodes), len(before)) {
		if nodes[i] != before[i] {
			changes++
		}
	}
	if len(nodes) < len(before) || changes > 1 {
		return nil, fmt.Errorf("%w: the nodes are %s, and you can either add to that list or change one address in it", ErrBad, strings.Join(before, ","))
	}
	return before, rewrite(dir, token, before)
}

// afterMoves raises the number of a node whose address changes. It takes the time, so that
// the number also rises if the files are a copy from before an earlier move.
func afterMoves(moves replica.Moves, before, after []string) replica.Moves {
	for i := range before {
		if before[i] != after[i] && len(before) > 1 { // a lone node shares no majority
			moves[i] = max(moves[i]+1, time.Now().Unix())
		}
	}
	return moves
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
func rewrite(dir string, token identity.Token, before []string) error {
	if err := checkNodes(token.Nodes); err != nil {
		return err
	}
	path := func(node int) string { return filepath.Join(dir, fmt.Sprintf("node-%d.conf", node)) }
	files := map[string][]byte{}
	var moves replica.Moves
	for node := 1; node <= len(token.Nodes); node++ {
		model := node
		if node > len(before) {
			model = 1
		}
		cfg, err := Load(path(model))
		if err != nil {
			return err
		}
		if node == 1 {
			moves = afterMoves(cfg.Moves, before, token.Nodes)
		}
		cfg.Node, cfg.Nodes, cfg.Moves, cfg.Retired = node, token.Nodes, moves, nil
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
