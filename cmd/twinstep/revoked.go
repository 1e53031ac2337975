package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/revoked"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/durable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Whoever revokes a token keeps the records of all tokens in a file, in case every node's machine is lost too. See package revoked.

const revokedSuffix = revoked.Suffix

// readTokens returns the cluster's pin, and the records.
func readTokens(path string) (pin string, tokens []*pb.Token, _ error) {
	text, err := os.ReadFile(path)
	if err == nil {
		if pin, tokens, err = revoked.Parse(text); err != nil {
			err = fmt.Errorf("%s is no list of revoked tokens: %w", path, err)
		}
	}
	return pin, tokens, err
}

// rememberRevoked brings this user's file up to date. The revocation stands even if that fails.
func rememberRevoked(ctx context.Context, c *client.Client, id string) {
	if err := saveTokens(ctx, c, id); err != nil {
		terminal.Note("Warning: the restore of an earlier backup on new machines could undo this, since it could not be noted here: %v. Make a backup now.", err)
	}
}

// saveTokens adds what the cluster lists to the file. id is the token or the owner that was just revoked, which may be the caller's own.
func saveTokens(ctx context.Context, c *client.Client, id string) error {
	path := cli.StateFile(c.Pin(), revokedSuffix)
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
	_, tokens, err := readTokens(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	byID := revoked.List{}
	byID.Add(tokens...)
	listed := revoked.List{}
	for t, err := range c.Tokens(ctx) {
		if errors.Is(err, client.ErrDenied) && byID[id].GetRole() == pb.Role_ROLE_OPERATOR {
			byID[id].Revoked = true
			break
		} else if err != nil {
			return err
		}
		listed.Add(t)
	}
	for _, t := range listed {
		// A volunteer is listed as revoked for as long as its invitation is, but another invitation brings it back.
		if !listed[t.Invitation].GetRevoked() || t.Id == id || t.Holder == id {
			byID.Add(t)
		}
	}
	text, err := byID.Format(c.Pin())
	if err != nil {
		return err
	}
	return errors.Join(durable.Replace(path, text, 0o600), durable.SyncDir(filepath.Dir(path)))
}

// revokeAgain ends the tokens that this user's own file, or any of the others, shows as ended. It returns a line for the operator.
func revokeAgain(w ledger.Writer, ca string, others []string) (string, error) {
	pin, err := identity.ParsePin(ca)
	if err != nil {
		return "", err
	}
	var read []string
	notes := revoked.List{}
	for i, path := range append([]string{cli.StateFile(pin, revokedSuffix)}, others...) {
		of, tokens, err := readTokens(path)
		switch {
		case i == 0 && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)):
			continue
		case err != nil:
			return "", err
		case of != pin.String(): // its operators would be let in
			return "", cli.BadInput(fmt.Errorf("%s is of another cluster than the backup, whose file is called %s%s", path, pin, revokedSuffix))
		}
		notes.Add(tokens...)
		read = append(read, path)
	}
	if read == nil {
		return "This user has noted no revocations. The nodes will add those that their machines or the bucket have noted. If all of those are new, see --revoked.", nil
	}
	ids := notes.Amend(w)
	return fmt.Sprintf("Ended %s again, by the list in %s.", terminal.Count(len(ids), "token"), strings.Join(read, " and ")), nil
}
