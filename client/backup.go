package client

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/twinstep/twinstep/internal/storage/backup"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A backup may be of any size, so only pings end a try.
const backupBytes = 1 << 40

// A Manifest describes a backup.
type Manifest = backup.Manifest

// Backup saves the ledger, with every write confirmed before the call, and every
// blob that it names. It needs an operator's token. The file gets its name, and
// replaces an earlier one, only once it is synced, and has been read back and checked.
func (c *Client) Backup(ctx context.Context, path string) (Manifest, error) {
	return call(ctx, c, shape{write: true, bytes: backupBytes}, func(ctx context.Context, n *node) (Manifest, error) {
		manifest, err := n.saveBackup(ctx, path)
		return manifest, ownFault(err)
	})
}

func (n *node) saveBackup(ctx context.Context, path string) (Manifest, error) {
	partial, err := os.CreateTemp(filepath.Dir(path), ".partial-")
	if err != nil {
		return Manifest{}, err
	}
	defer os.Remove(partial.Name())
	defer partial.Close()
	if err := n.streamBackup(ctx, partial); err != nil {
		return Manifest{}, err
	}
	if _, err := partial.Seek(0, io.SeekStart); err != nil {
		return Manifest{}, err
	}
	manifest, err := backup.Check(partial)
	if err == nil {
		err = errors.Join(partial.Sync(), partial.Close())
	}
	if err == nil {
		err = os.Rename(partial.Name(), path)
	}
	if err != nil {
		return Manifest{}, err
	}
	if dir, err := os.Open(filepath.Dir(path)); err == nil {
		dir.Sync() // for the name's sake; not every system can
		dir.Close()
	}
	return manifest, nil
}

func (n *node) streamBackup(ctx context.Context, w io.Writer) error {
	stream, err := n.Backup(ctx, &pb.BackupRequest{})
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		if _, err := w.Write(stream.Msg().Data); err != nil {
			return err
		}
	}
	return stream.Err()
}
