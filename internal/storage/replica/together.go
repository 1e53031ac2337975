package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/replica/peer"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// An upgrade cannot be undone, and after a stop of all nodes each version needs all of them to start. If only some
// nodes had been upgraded, neither version could serve. So no node upgrades its disk until every node can.
//
// A node that cannot has exited, or still runs the earlier version. So a node shows that it can merely by completing
// a TLS handshake, which names its version.

// AwaitUpgrade returns at once unless [Open] would upgrade the disk. It then refuses a disk that has entries to apply,
// or else waits until every node that the override does not name runs this version. It changes no data.
// Each time that it has found some nodes missing, it tells awaiting which.
func (cfg Config) AwaitUpgrade(ctx context.Context, awaiting func(nodes []int)) error {
	return awaitUpgrade(ctx, cfg, standard, awaiting)
}

func awaitUpgrade(ctx context.Context, cfg Config, tuning tuning, awaiting func(nodes []int)) error {
	id := store.PeekIdentity(tuning.fs, cfg.Dir)
	isEarlier := id.StateVersion < cfg.StateVersion || id.StateVersion == cfg.StateVersion && id.Format != format.Data.Version
	if id.Format == "" || !isEarlier || len(cfg.Peers) == 1 {
		return nil
	}
	disk, err := store.Open(tuning.fs, cfg.Dir, cfg.Log, cfg.OnDamage)
	if errors.Is(err, store.ErrMarked) {
		return nil // Open rebuilds the disk
	} else if err != nil {
		return err
	}
	if err := errors.Join(disk.Guard(func() error { return checkAllApplied(disk, cfg.Dir) }), disk.Close()); err != nil {
		return err
	}
	listener, err := tuning.listen(cfg.Peers[cfg.Node-1])
	if err != nil {
		return err
	}
	var greeting sync.WaitGroup
	defer greeting.Wait()
	defer listener.Close()
	greeting.Go(func() { greet(tls.NewListener(listener, withStateVersion(cfg.ServerTLS, cfg.StateVersion))) })

	greets := func(address string) bool {
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		return peer.NewClient[request, reply](address, withStateVersion(cfg.ClientTLS, cfg.StateVersion), tuning.dial).Greet(ctx) == nil
	}
	var warned []int
	for started := time.Now(); ; {
		var awaited []int
		for i, address := range cfg.Peers {
			if i+1 == cfg.Node || slices.Contains(cfg.Override, i+1) {
				continue
			}
			if !greets(address) {
				awaited = append(awaited, i+1)
			}
		}
		if awaited == nil {
			return nil
		}
		awaiting(awaited)
		if time.Since(started) > gateWarnAfter && !slices.Equal(awaited, warned) {
			cfg.Log.Warn("waiting for these nodes to start with this version, before any disk is upgraded; "+
				"if one has refused, stop all nodes and follow its advice", "nodes", awaited)
			warned = awaited
		}
		if !notify.Sleep(ctx, 4*gateRetry) {
			return context.Cause(ctx)
		}
	}
}

const greetingTimeout = 2 * time.Second

// greet completes handshakes, and hangs up, until the listener is closed.
func greet(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(gateRetry)
			continue
		}
		go func() {
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(greetingTimeout))
			_ = conn.(*tls.Conn).Handshake() // only the caller learns from it
		}()
	}
}
