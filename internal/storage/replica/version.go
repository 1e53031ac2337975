package replica

import (
	"crypto/tls"
	"fmt"

	"github.com/hashicorp/raft"
)

// Nodes stay alike only if each entry is applied by the same rules everywhere. So
// nodes of two state versions never talk, and no entry outlives its state version: an upgraded
// node keeps its state and cuts its log, and one that lags is sent a snapshot.

// withStateVersion returns a TLS configuration whose handshake fails with other state versions.
func withStateVersion(config *tls.Config, stateVersion int) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.NextProtos = []string{fmt.Sprint("replica/edition-", stateVersion)}
	return config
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
	id.StateVersion = r.cfg.StateVersion
	log.SetIdentity(id)
	return nil
}
