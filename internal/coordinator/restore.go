package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/coordinator/blobsync"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/rollback"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/backup"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/replica"
)

// RestoreOptions may be zero.
type RestoreOptions struct {
	// Config is that of a node that will run on the ledger. If it has a bucket, the blobs go there, and need not fit on the disk.
	Config *config.Config
	// Rehearsal says that Config has a CA of its own. No node of another CA will start on the directory.
	Rehearsal bool
	// List is the one that the user has kept, which the first start joins to the others.
	List func(backup.Manifest) ([]byte, error)
}

// Restore turns a backup into the directory of one node, any one, of a cluster
// whose other nodes start empty. If it fails, it leaves the directory empty.
func Restore(ctx context.Context, dataDir string, from io.Reader, o RestoreOptions) (backup.Manifest, error) {
	if entries, err := os.ReadDir(dataDir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return backup.Manifest{}, err
	} else if len(entries) > 0 {
		return backup.Manifest{}, fmt.Errorf("%w: %s is not empty; restore into a new directory", config.ErrBad, dataDir)
	}
	if err := os.MkdirAll(dataDir, 0o700); err != nil {
		return backup.Manifest{}, err
	}
	_ = durable.SyncDir(filepath.Join(dataDir, "..")) // in case dataDir is new; it need not be ours to read
	marker := filepath.Join(dataDir, restoringFile)
	if err := errors.Join(durable.Create(marker, nil, 0o600), durable.SyncDir(dataDir)); err != nil {
		return backup.Manifest{}, err
	}
	manifest, err := unpack(ctx, cmp.Or(o.Config, new(config.Config)), dataDir, from)
	if err == nil {
		err = finishRestore(dataDir, manifest, o)
	}
	if err != nil {
		left := errors.Join(os.RemoveAll(filepath.Join(dataDir, rollback.OriginFile)), os.RemoveAll(filepath.Join(dataDir, rollback.UsersListFile)),
			os.RemoveAll(filepath.Join(dataDir, ledgerDir)), blobsync.RemoveAll(filepath.Join(dataDir, blobsDir)))
		if left != nil {
			return manifest, errors.Join(err, left)
		}
	}
	return manifest, errors.Join(err, os.Remove(marker), durable.SyncDir(dataDir))
}

func finishRestore(dataDir string, m backup.Manifest, o RestoreOptions) error {
	dir := filepath.Join(dataDir, ledgerDir)
	if err := replica.Amend(dir, func(w replica.Writer) { ledger.Restored(w, m.Number) }); err != nil {
		return err
	}
	if err := replica.Convert(dir, m.Format, convertLedger); err != nil {
		return err
	}
	// Under another CA, a node would take the directory for a rehearsal's, and list all of its tokens as revoked.
	cluster := m.CA
	if o.Rehearsal {
		cluster = o.Config.CA.Pin().String()
	} else if o.Config != nil && m.CA != o.Config.CA.Pin().String() {
		return fmt.Errorf("%w: the backup is of another cluster than the configuration", config.ErrBad)
	}
	if err := replica.Reserve(dir, cluster); err != nil {
		return err
	}
	if o.List != nil {
		text, err := o.List(m)
		if err == nil {
			err = durable.Create(filepath.Join(dataDir, rollback.UsersListFile), text, 0o600)
		}
		if err != nil {
			return err
		}
	}
	source := m.Point()
	// The earliest manifests do not count commands.
	if err := replica.Amend(dir, func(w replica.Writer) { source.Commands = ledger.ReadProgress(w).Asked }); err != nil {
		return err
	}
	source.Epoch = rollback.NextEpoch(m.Epoch)
	if err := replica.SetSource(dir, source.Text()); err != nil {
		return err
	}
	return durable.Create(filepath.Join(dataDir, rollback.OriginFile), rollback.Origin(m), 0o600)
}

func unpack(ctx context.Context, cfg *config.Config, dataDir string, from io.Reader) (backup.Manifest, error) {
	store, err := blob.Open(filepath.Join(dataDir, blobsDir))
	if err != nil {
		return backup.Manifest{}, err
	}
	dir, history, namings := filepath.Join(dataDir, ledgerDir), "", map[blob.Digest]uint64{}
	restoreLedger := func(image io.Reader) error {
		err := replica.Restore(dir, ledger.StateVersion, image, func(w replica.Writer) {
			for c := range ledger.ReadBlobs(w) {
				namings[content.Digest(c)] = ledger.ReadNamings(w, c.Sha256)
			}
		})
		if err == nil && cfg.Bucket != nil {
			history, err = replica.HistoryIn(dir)
		}
		return err
	}
	if cfg.Bucket == nil {
		return backup.Read(from, restoreLedger, store.Put)
	}

	bucket, err := cfg.OpenBucket()
	if err != nil {
		return backup.Manifest{}, err
	}
	cluster := blob.NewCluster(store, nil, nil, slog.New(slog.DiscardHandler))
	cluster.UseBucket(bucket)
	cluster.EraOf = func(d blob.Digest) blob.Era { return blob.Era{History: history, Namings: namings[d]} }
	const atOnce, bytesAtOnce = 16, 32 << 20
	var handing errgroup.Group
	var count, bytes int64
	manifest, err := backup.Read(from, restoreLedger, func(d blob.Digest, size int64, data io.Reader) error {
		if count, bytes = count+1, bytes+size; count > atOnce || bytes > bytesAtOnce {
			if err := handing.Wait(); err != nil {
				return err
			}
			count, bytes = 1, size
		}
		if err := store.Put(d, size, data); err != nil {
			return err
		}
		handing.Go(func() error { return cluster.HandOver(ctx, d) })
		return nil
	})
	if err = cmp.Or(handing.Wait(), err); err == nil {
		err = blobsync.NoteBucket(filepath.Join(dataDir, blobsDir))
	}
	return manifest, err
}

func refuseHalfRestored(dataDir string) error {
	if _, err := os.Lstat(filepath.Join(dataDir, restoringFile)); err == nil {
		return fmt.Errorf("a restore into %s has not finished: wait for it, or empty the directory and restore again", dataDir)
	}
	return nil
}
