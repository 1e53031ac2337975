package drill

import (
	"bytes"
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

// dropDuringBackup starts a backup, stops reading it, drops batches, gives the nodes time
// to delete what that frees, and reads on. A fault may break the backup off, but it must
// never report a loss. If no faults are left, it must begin and end well.
func (s *season) dropDuringBackup(ctx context.Context, batches []*promise.Batch, calm bool) error {
	s.labsStill.Lock()
	witness := s.witness.Fork()
	stream, hangUp, err := s.startSlowBackup(ctx)
	begun := err == nil && stream.Receive() // so the node has taken its image of the ledger
	s.labsStill.Unlock()
	defer hangUp()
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
	file := bytes.Clone(stream.Msg().Data)
	for stream.Receive() {
		file = append(file, stream.Msg().Data...)
	}
	switch err := stream.Err(); {
	case connect.CodeOf(err) == connect.CodeDataLoss, err != nil && calm:
		return fmt.Errorf("with a drop in its middle: %w", err)
	case err == nil:
		s.backups.add(savedBackup{file, witness})
	}
	return nil
}

func (s *season) startSlowBackup(ctx context.Context) (_ *connect.ServerStreamForClient[pb.BackupResponse], hangUp func(), _ error) {
	token, err := identity.ParseToken(s.Token)
	if err != nil {
		return nil, func() {}, err
	}
	transport := &http.Transport{
		TLSClientConfig: identity.ClientTLS(token.Pin, nil), ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: slowReaderBytes},
	}
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+token.Secret.String())
	node := twinstepv1connect.NewOperatorServiceClient(&http.Client{Transport: transport}, "https://"+token.Nodes[rand.N(len(token.Nodes))])
	stream, err := node.Backup(ctx, &pb.BackupRequest{})
	return stream, func() { cancel(); transport.CloseIdleConnections() }, err
}

func (s *season) backupPath() string { return filepath.Join(s.dir, "backup.tar") }

// restore loses every node's disk, and starts the cluster again from the backup's file.
func (s *season) restore(ctx context.Context) error {
	nodes := s.cluster.Coordinators
	for _, node := range nodes {
		if err := node.Wipe(); err != nil {
			return err
		}
	}
	if err := s.command(ctx, s.Binary, "restore", s.backupPath(), "--data", nodes[rand.N(len(nodes))].Disk()); err != nil {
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
