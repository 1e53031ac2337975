package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/backup"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const backupPieceBytes = 256 << 10

func (s Operator) Backup(ctx context.Context, _ *pb.BackupRequest, stream *connect.ServerStream[pb.BackupResponse]) error {
	pieces := bufio.NewWriterSize(backupStream{stream}, backupPieceBytes)
	file := backup.NewWriter(pieces)
	manifest := backup.Manifest{CA: s.Config.CA.Pin().String(), Taken: time.Now().UTC().Truncate(time.Second)}
	err := s.Ledger.Backup(ctx, file, func(r ledger.Reader) error {
		for c := range ledger.ReadBlobs(r) {
			// What every node has lost must not keep the rest from being saved.
			if err := s.backUpBlob(ctx, file, c); errors.Is(err, transfer.ErrMissing) {
				s.Log.Error("no node has a blob that the ledger names", "sha256", fmt.Sprintf("%x", c.Sha256))
				manifest.LostBlobs++
			} else if err != nil {
				return err
			}
		}
		return file.Finish(manifest)
	})
	if err != nil {
		return apierror.Unavailable("node %d cannot make a backup: %w", s.Config.Node, err)
	}
	return pieces.Flush()
}

func (s Operator) backUpBlob(ctx context.Context, file *backup.Writer, c *pb.Content) error {
	data, err := s.Blobs.OpenBlob(ctx, c)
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
