package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/backup"
	"github.com/twinstep/twinstep/internal/storage/blob"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const backupPieceBytes = 256 << 10

func (s Operator) Backup(ctx context.Context, req *pb.BackupRequest, stream *connect.ServerStream[pb.BackupResponse]) error {
	err := s.backUp(ctx, req, func(piece *pb.BackupResponse) error {
		if err := auth.Ended(ctx); err != nil {
			return err
		}
		return stream.Send(piece)
	})
	return cmp.Or(auth.Ended(ctx), err)
}

func (s Operator) backUp(ctx context.Context, req *pb.BackupRequest, send func(*pb.BackupResponse) error) error {
	manifest := backup.Manifest{CA: s.Config.CA.Pin().String(), Nodes: s.Config.Nodes, Number: req.Id, Taken: time.Now().UTC().Truncate(time.Second)}
	unpin, err := s.Blobs.Pin(ctx, req.Id)
	if err != nil {
		return err
	}
	defer unpin()
	stream := &backupStream{send: send}
	defer stream.keepAlive(ctx)()
	pieces := bufio.NewWriterSize(stream, backupPieceBytes)
	file, err := backup.NewWriter(pieces)
	if err != nil {
		return err
	}
	err = s.Ledger.Backup(ctx, file, func(r ledger.Reader) error {
		if s.Lineage != nil {
			s.Lineage(&manifest)
		}
		manifest.Statements, _ = ledger.ReadLog(r)
		manifest.Commands = ledger.ReadProgress(r).Asked
		for _, p := range []ledger.Progress{ledger.ReadProgress(r), {Asked: req.EarlierCommands, Statements: req.EarlierStatements}} {
			manifest.States = append(manifest.States, backup.State{Statements: p.Statements, Commands: p.Asked, Digest: hex.EncodeToString(ledger.ReadDigestAt(r, p))})
		}
		for _, b := range ledger.ReadBatches(r, nil) {
			if b.DroppedMs != 0 && !ledger.DropWaitsFor(r, b.Id, req.Id) {
				manifest.DroppedBatches++
			}
		}
		hints := sync.OnceValue(func() map[string]bool { return ledger.ReadHintBlobs(r) })
		for c := range ledger.ReadBlobs(r) {
			// A blob that every node has lost must not stop the backup of the rest. But if the blob has been
			// dropped since the backup began, it is not lost, and the caller's next try will not need it.
			err := s.backUpBlob(ctx, file, c)
			if (errors.Is(err, transfer.ErrMissing) || errors.Is(err, blob.ErrUnreadable)) && (hints()[string(c.Sha256)] || ledger.IsOnlyWrongOutput(r, c.Sha256)) {
				continue // a checker computes the one itself, and nobody may use the other
			} else if errors.Is(err, transfer.ErrMissing) && s.Blobs.Names(content.Digest(c)) {
				s.Log.Error("no node has a blob that the ledger names", "sha256", fmt.Sprintf("%x", c.Sha256))
				manifest.LostBlobs++
			} else if errors.Is(err, blob.ErrUnreadable) {
				s.Log.Error("the backup lacks a blob", "error", err)
				manifest.LostBlobs++
			} else if err != nil {
				return err
			}
		}
		return errors.Join(file.Finish(manifest), pieces.Flush())
	})
	switch {
	case err != nil:
		return apierror.Unavailable("node %d cannot make a backup: %w", s.Config.Node, err)
	case manifest.LostBlobs > 0:
		return connect.NewError(connect.CodeDataLoss, errors.New("the backup lacks blobs that no node has"))
	}
	return nil
}

func (s Operator) EndBackup(ctx context.Context, req *pb.EndBackupRequest) (*pb.EndBackupResponse, error) {
	return &pb.EndBackupResponse{}, s.Blobs.EndPin(ctx, req.Id)
}

func (s Operator) backUpBlob(ctx context.Context, file *backup.Writer, c *pb.Content) error {
	data, err := s.Blobs.OpenBlob(ctx, c)
	if errors.Is(err, blob.ErrFull) {
		stream, err := s.Blobs.StreamBlob(ctx, c)
		if err != nil {
			return err
		}
		defer stream.Close()
		return file.Blob(content.Digest(c), int64(c.Size), stream)
	} else if err != nil {
		return err
	}
	defer data.Close()
	info, err := data.Stat()
	if err != nil {
		return err
	}
	return file.Blob(content.Digest(c), info.Size(), data)
}

type backupStream struct {
	mu   sync.Mutex
	send func(*pb.BackupResponse) error
}

func (s *backupStream) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(p), s.send(&pb.BackupResponse{Data: p})
}

// keepAlive sends empty pieces. A node ends a stream that has been silent for
// half a minute, and one blob may take much longer to fetch or to check.
func (s *backupStream) keepAlive(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sending sync.WaitGroup
	sending.Go(func() {
		for notify.Sleep(ctx, 5*time.Second) {
			_, _ = s.Write(nil) // the next piece fails too
		}
	})
	return func() {
		cancel()
		sending.Wait()
	}
}
