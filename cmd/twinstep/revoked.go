package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/rollback"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/durable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Whoever revokes a token keeps the records of all tokens in a file, in case the machines that are left have missed it. See [rollback.List].

// readTokens returns the cluster's pin, and the records.
func readTokens(path string) (pin string, tokens rollback.List, _ error) {
	text, err := os.ReadFile(path)
	if err == nil {
		if pin, tokens, err = rollback.ParseList(text); err != nil {
			err = fmt.Errorf("%s is no list of revoked tokens: %w", path, err)
		}
	}
	return pin, tokens, err
}

// rememberRevoked brings this user's file up to date. The revocation stands even if that fails.
func rememberRevoked(ctx context.Context, c *client.Client, id string) {
	if err := saveTokens(ctx, c, id); err != nil {
		terminal.Note("Warning: the cluster has noted the revocation, but your own list could not: %v", err)
	}
}

// saveTokens adds what the cluster lists to the file. id is the token or the owner that was just revoked, which may be the caller's own.
func saveTokens(ctx context.Context, c *client.Client, id string) error {
	var denied error
	listed := map[string]*pb.Token{}
	for t, err := range c.Tokens(ctx) {
		if errors.Is(err, client.ErrDenied) {
			denied = err
			break
		} else if err != nil {
			return err
		}
		listed[t.Id] = t
	}
	path := cli.StateFile(c.Pin(), rollback.ListSuffix)
	if path == "" {
		return errors.New("there is no home folder")
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	lock := flock.New(path + ".lock")
	defer lock.Close()
	if _, err := lock.TryLockContext(ctx, 10*time.Millisecond); err != nil {
		return err
	}
	_, kept, err := readTokens(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if denied != nil {
		if kept.Token(id).GetRole() != pb.Role_ROLE_OPERATOR {
			return denied
		}
		kept.Token(id).Revoked = true
	}
	var tokens []*pb.Token
	for _, t := range listed {
		// A volunteer is listed as revoked for as long as its invitation is, but another invitation brings it back.
		if !listed[t.Invitation].GetRevoked() || t.Id == id || t.Holder == id {
			tokens = append(tokens, t)
		}
	}
	text, err := kept.Then(rollback.NewList(rollback.EpochOf(c.Mark()), tokens...)).Format(c.Pin())
	if err != nil {
		return err
	}
	return errors.Join(durable.Replace(path, text, 0o600), durable.SyncDir(filepath.Dir(path)))
}

// ownList returns the text of this user's list for a backup's cluster.
func ownList(m client.Manifest) ([]byte, error) {
	pin, err := identity.ParsePin(m.CA)
	if err != nil {
		return nil, err
	}
	list := rollback.List{}
	// Earlier releases kept a file for each restored history.
	for _, suffix := range []string{rollback.ListSuffix, "." + filepath.Base(m.History) + rollback.ListSuffix} {
		path := cli.StateFile(pin, suffix)
		switch of, tokens, err := readTokens(path); {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
		case err != nil:
			return nil, err
		case of != pin.String(): // its operators would be let in
			return nil, cli.BadInput(fmt.Errorf("%s is of another cluster than the backup", path))
		default:
			list = rollback.Join(list, tokens)
		}
	}
	return list.Format(pin)
}
