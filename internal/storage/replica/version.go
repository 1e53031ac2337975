package replica

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"

	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// Nodes stay alike only if each entry is applied by the same rules everywhere. So
// nodes of two state versions never talk, and no entry outlives its state version: an upgraded
// node keeps its state and cuts its log, and one that lags is sent a snapshot.

// withStateVersion returns a TLS configuration whose handshake fails with other state
// versions, and with other formats of the data.
func withStateVersion(config *tls.Config, stateVersion int) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.NextProtos = []string{fmt.Sprintf("replica/%s/%d", format.Data.Version, stateVersion)}
	return config
}

// CheckFormat refuses a directory that this program cannot read, without changing it, as opening it would.
func CheckFormat(dir string) error { return checkFormat(dir, store.PeekIdentity(standard.fs, dir)) }

// NeedsConversion reports whether an earlier release was the last to run on a directory that has passed [CheckFormat].
func NeedsConversion(dir string) bool {
	id := store.PeekIdentity(standard.fs, dir)
	return id.Format != "" && id.Format != format.Data.Version
}

func checkFormat(dir string, id store.Identity) error {
	if id == (store.Identity{}) {
		return nil // the disk is empty
	}
	if _, err := format.Data.Read(dir, id.Format); id.Format == "" {
		return fmt.Errorf("%w; its data has been left as it is, and `twinstep salvage` saves its results and outputs", err)
	} else if err != nil {
		return fmt.Errorf("%w; its data has been left as it is: run the version that wrote it, or start a new cluster in another directory", err)
	}
	return nil
}

// A Conversion brings a state that an earlier release has written up to date. Each call of update is atomic.
// After a crash it runs again, on what some first calls have left, and must come to the same end.
type Conversion func(from format.Numbers, update func(func(Writer)) error) error

// upgrade takes over a disk from an earlier version, if that left nothing to apply. It writes in this order:
//
//  1. It cuts the log. The earlier version can still run on that.
//  2. It writes an identity that the earlier version refuses, and that names the format to convert from.
//  3. It converts the state, and flushes it.
//  4. It takes that name out of the identity.
//
// Each node converts its own state, so a conversion may depend on nothing else.
func (r *Replica) upgrade() error {
	log, applied := r.disk.Log, r.disk.State.Applied().Index
	id := log.Identity()
	if id.Format == "" {
		return nil // the disk is empty
	}
	if id.StateVersion > r.cfg.StateVersion {
		return fmt.Errorf("%s has state version %d of the rules, and this twinstep has state version %d: upgrade it", r.cfg.Dir, id.StateVersion, r.cfg.StateVersion)
	}
	if id.ConvertFrom != "" && id.Format != format.Data.Version {
		return fmt.Errorf("another version of twinstep has begun to upgrade %s: start that once more, and then this one", r.cfg.Dir)
	}
	if id.StateVersion != r.cfg.StateVersion || id.Format != format.Data.Version {
		if err := checkAllApplied(r.disk, r.cfg.Dir); err != nil {
			return err
		}
		if applied > 0 { // the state has just been opened, so all of it is flushed
			log.DropBefore(applied)
		}
		if id.Format != format.Data.Version {
			id.ConvertFrom = id.Format
		}
		id = id.Versioned(r.cfg.StateVersion)
		log.SetIdentity(id)
	}
	if id.ConvertFrom == "" {
		return nil
	}
	r.cfg.Log.Warn("converting the data of an earlier version, which cannot open it from now on", "from", id.ConvertFrom, "to", id.Format)
	if err := convert(r.disk, id.ConvertFrom, r.cfg.Convert); err != nil {
		return fmt.Errorf("upgrade %s: %w", r.cfg.Dir, err)
	}
	id.ConvertFrom = ""
	log.SetIdentity(id)
	return nil
}

// checkAllApplied refuses a log with entries that the state lacks. They may have been confirmed, and only their own rules can apply them.
func checkAllApplied(disk *store.Disk, dir string) error {
	log := disk.Log
	for index := disk.State.Applied().Index + 1; index <= log.Last().Index; index++ {
		var entry raft.Log
		if err := log.GetLog(index, &entry); err != nil {
			return err
		}
		if len(entry.Extensions) > 0 { // it is no mere barrier
			return fmt.Errorf("%s has entries to apply that only the version before can: stop every node, run that version on all of them, "+
				"pause the batches until `twinstep cluster status` shows the nodes level, and stop them cleanly; "+
				"only if the other nodes are serving with this version, empty the directory instead", dir)
		}
	}
	return nil
}

// Convert is for a directory that [Restore] has made from a backup of this version of [format.Data], and that no node has run on.
func Convert(dir, version string, conversion Conversion) error {
	if version == format.Data.Version {
		return nil
	}
	disk, err := store.Open(standard.fs, dir, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		return err
	}
	return errors.Join(disk.Guard(func() error { return convert(disk, version, conversion) }), disk.Close())
}

func convert(disk *store.Disk, version string, conversion Conversion) error {
	from, err := format.Data.Read("it", version)
	if err != nil {
		return err
	}
	err = conversion(from, func(change func(Writer)) error {
		return disk.State.Update(disk.State.Applied(), func(w *store.Writer) { change(w) })
	})
	if err != nil {
		return err
	}
	return disk.State.Flush()
}

// ReadEarly reads the state in a copy of the directory of a build from before the first release. If it was not a
// node's, [Restore] has made it from that build's backup.
func ReadEarly(dir string, wasNodes bool, read func(Reader) error) error {
	disk, err := store.Open(standard.fs, dir, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		return err
	}
	return errors.Join(disk.Guard(func() error {
		if wasNodes && disk.Log.Identity().Format != "" {
			return errors.New("it is not from before the first release: start a node on it")
		}
		if err := checkAllApplied(disk, "it"); err != nil { // one may be an alarm
			return err
		}
		return store.Catch(func() error { return read(disk.State.Reader()) })
	}), disk.Close())
}
