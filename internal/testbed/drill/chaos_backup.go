package drill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/backup"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// A reader with so small a buffer holds the node up within the first blobs of a backup.
const slowReaderBytes = 64 << 10

// A savedBackup is a file, and a witness that has seen what the labs had when it began.
type savedBackup struct {
	file    []byte
	witness *promise.Witness
}

// backups keeps the first that was taken, which was amid the faults, and the last.
type backups struct {
	mu          sync.Mutex
	taken       int
	first, last savedBackup
}

func (b *backups) add(saved savedBackup) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.taken++; b.taken == 1 {
		b.first = saved
	}
	b.last = saved
}

// dropDuringBackup starts a backup, stops reading it, drops batches, gives the nodes time to delete what
// that frees, and reads on. A fault may break the backup off. It is then tried again, and must still have
// those batches. It must never report a loss. If no faults are left, it must begin and end well.
func (s *season) dropDuringBackup(ctx context.Context, batches []*promise.Batch, calm bool) (err error) {
	id := rand.Uint64() | 1
	s.labsStill.Lock()
	witness, restores := s.witness.Fork(), s.restores.Load()
	dropped, err := s.countDropped(ctx)
	if err != nil {
		s.labsStill.Unlock()
		return err
	}
	stream, hangUp, err := s.startSlowBackup(ctx, id)
	begun := err == nil && stream.Receive() // so the node has taken its image of the ledger
	s.labsStill.Unlock()
	defer func() {
		hangUp()
		err = cmp.Or(err, s.endBackup(ctx, id))
	}()
	if calm && !begun {
		if err == nil {
			err = stream.Err()
		}
		return fmt.Errorf("with no fault in force, a backup did not begin: %w", err)
	}

	drop := s.drop
	if calm {
		drop = s.dropAll
	}
	if err := drop(ctx, batches); err != nil || !begun {
		return err
	}
	if err := sleep(ctx, sweepTime); err != nil {
		return err
	}
	file, err := readOn(stream, bytes.Clone(stream.Msg().Data))
	if err != nil && !calm && connect.CodeOf(err) != connect.CodeDataLoss {
		if file, err = s.tryBackupAgain(ctx, id); err == nil && s.restores.Load() != restores {
			return nil // this file is of another ledger than the one that the backup began on
		}
	}
	if err != nil {
		return fmt.Errorf("with a drop in its middle: %w", err)
	}
	if manifest, err := backup.Check(bytes.NewReader(file)); err != nil {
		return err
	} else if manifest.DroppedBatches > dropped {
		return fmt.Errorf("a backup lacks %d batches that were dropped in its middle", manifest.DroppedBatches-dropped)
	}
	s.backups.add(savedBackup{file, witness})
	return nil
}

func (s *season) countDropped(ctx context.Context) (dropped int, _ error) {
	for b, err := range s.client.Batches(ctx) {
		if err != nil {
			return 0, err
		} else if b.DroppedMs != 0 {
			dropped++
		}
	}
	return dropped, nil
}

func readOn(stream *connect.ServerStreamForClient[pb.BackupResponse], file []byte) ([]byte, error) {
	for stream.Receive() {
		file = append(file, stream.Msg().Data...)
	}
	return file, stream.Err()
}

// untilAnswered repeats a call for as long as it fails in a way that a fault can explain.
func (s *season) untilAnswered(ctx context.Context, what string, call func() error) error {
	return s.until(ctx, what, func() (int, error) {
		err := call()
		if err != nil && connect.CodeOf(err) != connect.CodeDataLoss {
			return 1, nil
		}
		return 0, err
	})
}

func (s *season) tryBackupAgain(ctx context.Context, id uint64) (file []byte, _ error) {
	err := s.untilAnswered(ctx, "a backup that was broken off to succeed", func() error {
		stream, hangUp, err := s.startSlowBackup(ctx, id)
		defer hangUp()
		if err == nil {
			file, err = readOn(stream, nil)
		}
		return err
	})
	return file, err
}

func (s *season) endBackup(ctx context.Context, id uint64) error {
	return s.untilAnswered(ctx, "a node to end a backup", func() error {
		ctx, node, hangUp, err := s.dialSlowly(ctx)
		defer hangUp()
		if err == nil {
			_, err = node.EndBackup(ctx, &pb.EndBackupRequest{Id: id})
		}
		return err
	})
}

func (s *season) startSlowBackup(ctx context.Context, id uint64) (_ *connect.ServerStreamForClient[pb.BackupResponse], hangUp func(), _ error) {
	ctx, node, hangUp, err := s.dialSlowly(ctx)
	if err != nil {
		return nil, hangUp, err
	}
	stream, err := node.Backup(ctx, &pb.BackupRequest{Id: id})
	return stream, hangUp, err
}

// dialSlowly returns any node, and the context for one call of it.
func (s *season) dialSlowly(ctx context.Context) (_ context.Context, _ twinstepv1connect.OperatorServiceClient, hangUp func(), _ error) {
	token, err := identity.ParseToken(s.Token)
	if err != nil {
		return nil, nil, func() {}, err
	}
	transport := &http.Transport{
		TLSClientConfig: identity.ClientTLS(token.Pin, nil), ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: slowReaderBytes},
	}
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+token.Secret.String())
	node := twinstepv1connect.NewOperatorServiceClient(&http.Client{Transport: transport}, "https://"+token.Nodes[rand.N(len(token.Nodes))])
	return ctx, node, func() { cancel(); transport.CloseIdleConnections() }, nil
}

func (s *season) backupPath() string { return filepath.Join(s.dir, "backup.tar") }

// restore loses every node's disk, and starts the cluster again from the backup's file.
func (s *season) restore(ctx context.Context) error {
	s.restores.Add(1)
	nodes := s.cluster.Coordinators
	for _, node := range nodes {
		if err := node.Wipe(); err != nil {
			return err
		}
	}
	if err := s.command(ctx, s.Binary, "restore", s.backupPath(), "--replace", "--data", nodes[rand.N(len(nodes))].Disk()); err != nil {
		return err
	}
	if err := startAll(nodes...); err != nil {
		return err
	}
	_, err := s.cluster.Healthy(ctx)
	return err
}

// checkBackups restores backups in turn, lets their open jobs end, and holds each to the promises.
func (s *season) checkBackups(ctx context.Context) error {
	if s.backups.taken == 0 {
		return errors.New("no backup had a drop in its middle")
	}
	for _, saved := range []savedBackup{s.backups.last, s.backups.first}[:min(s.backups.taken, 2)] {
		err := os.WriteFile(s.backupPath(), saved.file, 0o600)
		if err == nil {
			err = s.restore(ctx)
		}
		if err == nil {
			err = s.collectAll(ctx, saved.witness)
		}
		if err == nil {
			err = promise.Check(ctx, saved.witness.Record())
		}
		nights := len(saved.witness.Record().Batches)
		if err != nil {
			return fmt.Errorf("after restoring a backup of %d nights: %w", nights, err)
		}
		s.Say("A backup of %d nights was restored, and had every line, output and piece of evidence.", nights)
	}
	return nil
}
