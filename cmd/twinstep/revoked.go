package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/mark"
	"github.com/twinstep/twinstep/internal/coordinator/revoked"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/replica"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Whoever revokes a token keeps the records of all tokens in a file, in case every node's machine is lost too. See package revoked.

const (
	revokedSuffix = revoked.Suffix
	homeSuffix    = ".home" // its file has the addresses of the ledger that began with no restore
)

// listFile returns the user's file for a history, or "". A restored ledger may be a rehearsal, so each has its own.
func listFile(pin identity.Pin, history string) string {
	if replica.WasRestored(history) {
		return cli.StateFile(pin, "."+filepath.Base(history)+revokedSuffix)
	}
	return cli.StateFile(pin, revokedSuffix)
}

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
	var denied error
	listed := revoked.List{}
	for t, err := range c.Tokens(ctx) {
		if errors.Is(err, client.ErrDenied) {
			denied = err
			break
		} else if err != nil {
			return err
		}
		listed.Add(t)
	}
	// A restored ledger at the very addresses of the first one is no rehearsal.
	history, home, addresses := mark.HistoryOf(c.Mark()), cli.StateFile(c.Pin(), homeSuffix), identity.FormatNodes(c.Addresses())
	path := listFile(c.Pin(), history)
	if first, _ := os.ReadFile(home); string(first) == addresses {
		path = listFile(c.Pin(), "")
	}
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
	if history != "" && !replica.WasRestored(history) {
		_ = durable.Replace(home, []byte(addresses), 0o600) // without it, a restore asks
	}
	_, tokens, err := readTokens(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	byID := revoked.List{}
	byID.Add(tokens...)
	if denied != nil {
		if byID[id].GetRole() != pb.Role_ROLE_OPERATOR {
			return denied
		}
		byID[id].Revoked = true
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
func revokeAgain(w ledger.Writer, ca, history string, others []string) (string, error) {
	pin, err := identity.ParsePin(ca)
	if err != nil {
		return "", err
	}
	var read []string
	notes := revoked.List{}
	own := slices.Compact([]string{listFile(pin, ""), listFile(pin, history)})
	for i, path := range slices.Concat(own, others) {
		of, tokens, err := readTokens(path)
		switch {
		case i < len(own) && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)):
			continue
		case err != nil:
			return "", err
		case of != pin.String(): // its operators would be let in
			return "", cli.BadInput(fmt.Errorf("%s is of another cluster than the backup, whose file is called %s%s", path, pin, revokedSuffix))
		}
		notes.Add(tokens...)
		read = append(read, path)
	}
	ids := notes.Amend(w)
	if err := refuseUndecided(w, pin, read); err != nil {
		return "", err
	}
	if read == nil {
		return "This user has noted no revocations. The nodes will add those that their machines or the bucket have noted. If all of those are new, see --revoked.", nil
	}
	return fmt.Sprintf("Ended %s again, by the list in %s.", terminal.Count(len(ids), "token"), strings.Join(read, " and ")), nil
}

// refuseUndecided fails if the user has a list that was not read, and that would end a token. It is of a ledger that was restored
// earlier, and only the operator knows whether that was the real cluster or a rehearsal.
func refuseUndecided(w ledger.Writer, pin identity.Pin, read []string) error {
	folder := filepath.Dir(listFile(pin, ""))
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		if !strings.HasPrefix(entry.Name(), pin.String()+".") || !strings.HasSuffix(path, revokedSuffix) || slices.Contains(read, path) {
			continue
		}
		if _, tokens, err := readTokens(path); err == nil && ledger.Load(w).ToRevokeAgain(tokens) != nil {
			return cli.Exit(fmt.Errorf("%s lists tokens that you revoked after an earlier restore", path), cli.ExitBadInput,
				"If that was the real cluster, give the file to --revoked. If it was a rehearsal, delete the file.")
		}
	}
	return nil
}
