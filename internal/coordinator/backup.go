package coordinator

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/backup"
	"github.com/twinstep/twinstep/internal/blob"
	"github.com/twinstep/twinstep/internal/content"
	"github.com/twinstep/twinstep/internal/ledger"
	"github.com/twinstep/twinstep/internal/replica"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// What a node's directory holds.
const (
	ledgerDir = "ledger"
	blobsDir  = "blobs"
	// While this file is there, the rest must not pass for a node's disk.
	restoringFile = "restoring"
)

const backupPieceBytes = 256 << 10

func (s operator) Backup(ctx context.Context, _ *pb.BackupRequest, stream *connect.ServerStream[pb.BackupResponse]) error {
	pieces := bufio.NewWriterSize(backupStream{stream}, backupPieceBytes)
	file := backup.NewWriter(pieces)
	manifest := backup.Manifest{CA: s.cfg.CA.Pin().String(), Taken: time.Now().UTC().Truncate(time.Second)}
	err := s.replica.Backup(ctx, file, func(r replica.Reader) error {
		for c := range ledger.ReadBlobs(r) {
			// What every node has lost must not keep the rest from being saved.
			if err := s.backUpBlob(ctx, file, c); errors.Is(err, blob.ErrMissing) {
				s.log.Error("no node has a blob that the ledger names", "sha256", fmt.Sprintf("%x", c.Sha256))
				manifest.LostBlobs++
			} else if err != nil {
				return err
			}
		}
		return file.Finish(manifest)
	})
	if err != nil {
		return unavailable("node %d cannot make a backup: %w", s.cfg.Node, err)
	}
	return pieces.Flush()
}

func (n *node) backUpBlob(ctx context.Context, file *backup.Writer, c *pb.Content) error {
	data, err := n.blobs.Open(ctx, content.Digest(c), int64(c.Size))
	if err != nil {
		return err
	}
	defer data.Close()
	return file.Blob(content.Digest(c), int64(c.Size), data)
}

type backupStream struct {
	*connect.ServerStream[pb.BackupResponse]
}

func (s backupStream) Write(p []byte) (int, error) {
	return len(p), s.Send(&pb.BackupResponse{Data: p})
}

// Restore turns a backup into the directory of one node, any one, of a cluster
// whose other nodes start empty. If it fails, it leaves the directory empty.
func Restore(dataDir string, from io.Reader) (backup.Manifest, error) {
	if entries, err := os.ReadDir(dataDir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return backup.Manifest{}, err
	} else if len(entries) > 0 {
		return backup.Manifest{}, fmt.Errorf("%w: %s is not empty; restore into a new directory", ErrBadConfig, dataDir)
	}
	if err := os.MkdirAll(dataDir, 0o700); err != nil {
		return backup.Manifest{}, err
	}
	marker := filepath.Join(dataDir, restoringFile)
	if err := writeSynced(marker, nil); err != nil {
		return backup.Manifest{}, err
	}
	manifest, err := unpack(dataDir, from)
	if err != nil {
		if left := errors.Join(os.RemoveAll(filepath.Join(dataDir, ledgerDir)), os.RemoveAll(filepath.Join(dataDir, blobsDir))); left != nil {
			return manifest, errors.Join(err, left)
		}
	}
	return manifest, errors.Join(err, os.Remove(marker))
}

func unpack(dataDir string, from io.Reader) (backup.Manifest, error) {
	store, err := blob.Open(filepath.Join(dataDir, blobsDir))
	if err != nil {
		return backup.Manifest{}, err
	}
	return backup.Read(from, func(image io.Reader) error { return replica.Restore(filepath.Join(dataDir, ledgerDir), image) }, store.Put)
}

func refuseHalfRestored(dataDir string) error {
	if _, err := os.Lstat(filepath.Join(dataDir, restoringFile)); err == nil {
		return fmt.Errorf("a restore into %s has not finished: wait for it, or empty the directory and restore again", dataDir)
	}
	return nil
}
