package replica

import (
	"crypto/tls"
	"fmt"

	"github.com/hashicorp/raft"
)

// Nodes stay alike only if each entry is applied by the same rules everywhere. So
// nodes of two editions never talk, and no entry outlives its edition: an upgraded
// node keeps its state and cuts its log, and one that lags is sent a snapshot.

// withEdition returns a TLS configuration whose handshake fails with other editions.
func withEdition(config *tls.Config, edition int) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.NextProtos = []string{fmt.Sprint("replica/edition-", edition)}
	return config
}

// adoptEdition takes over a disk from an earlier edition, if that left nothing to apply.
func (r *Replica) adoptEdition() error {
	log, applied := r.disk.Log, r.disk.State.Applied().Index
	id := log.Identity()
	if id.Edition == r.cfg.Edition {
		return nil
	}
	if id.Edition > r.cfg.Edition {
		return fmt.Errorf("%s has edition %d of the rules, and this twinstep has edition %d: upgrade it", r.cfg.Dir, id.Edition, r.cfg.Edition)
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
	id.Edition = r.cfg.Edition
	log.SetIdentity(id)
	return nil
}
