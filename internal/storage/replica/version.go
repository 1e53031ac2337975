package replica

import (
	"crypto/tls"
	"fmt"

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

// CheckFormat refuses a directory of another format without changing it, as opening it would.
func CheckFormat(dir string) error { return checkFormat(dir, store.PeekIdentity(standard.fs, dir)) }

// checkFormat refuses a disk that another format wrote. Its roots and receipts would not
// match those that this program computes, and honest workers would be blamed for that.
func checkFormat(dir string, id store.Identity) error {
	if id == (store.Identity{}) {
		return nil // the disk is empty
	}
	if err := format.Data.Check(dir, id.Format); err != nil {
		return fmt.Errorf("%w; its data has been left as it is: run the version that wrote it, or start a new cluster in another directory", err)
	}
	return nil
}

// adoptStateVersion takes over a disk from an earlier state version, if that left nothing to apply.
func (r *Replica) adoptStateVersion() error {
	log, applied := r.disk.Log, r.disk.State.Applied().Index
	id := log.Identity()
	if id.StateVersion == r.cfg.StateVersion {
		return nil
	}
	if id.StateVersion > r.cfg.StateVersion {
		return fmt.Errorf("%s has state version %d of the rules, and this twinstep has state version %d: upgrade it", r.cfg.Dir, id.StateVersion, r.cfg.StateVersion)
	}
	for index := applied + 1; index <= log.Last().Index; index++ {
		var entry raft.Log
		if err := log.GetLog(index, &entry); err != nil {
			return err
		}
		if len(entry.Extensions) > 0 { // it is no mere barrier
			return fmt.Errorf("%s has entries to apply that only the version before can: run that on every node until `twinstep cluster status` shows them level, "+
				"and stop them cleanly; or, if the other nodes are upgraded and running, empty the directory", r.cfg.Dir)
		}
	}
	// The state has just been opened, so all of it is flushed. A crash between
	// these two writes only repeats them.
	if applied > 0 {
		log.DropBefore(applied)
	}
	log.SetIdentity(id.Versioned(r.cfg.StateVersion))
	return nil
}
