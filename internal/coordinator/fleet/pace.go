package fleet

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/protocol/game"
)

// A large fleet can overload a node, and whatever it then does in a hurry adds to the load. So a node tells its workers
// how slow it may be, takes new connections in turn, and never sends many away at one moment. See journal/herd.md.
const (
	// What a node counts on one core for, in a second. Each takes about half of it.
	reportsPerCore, handshakesPerCore = 1500, 600
	// An idle worker reports this often in any case.
	longestPace = 4 * time.Second
	// So the pace of a small fleet is zero.
	paceStep = 250 * time.Millisecond
)

// paceOf returns the time that this node needs to hear from each of so many workers.
func (f *Fleet) paceOf(workers int) time.Duration {
	return min(time.Duration(workers)*time.Second/time.Duration(reportsPerCore*f.cores), longestPace).Truncate(paceStep)
}

// Pace returns the time that this node needs to hear from each of its workers.
func (f *Fleet) Pace() time.Duration { return f.paceOf(f.Size()) }

// AwaitHandshake is for [tls.Config.GetConfigForClient]. It has a worker wait for its turn, or turns it away. Nobody else waits.
func (f *Fleet) AwaitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	busy := slices.Contains(hello.SupportedProtos, identity.ProtoBusyWorker)
	if !busy && !slices.Contains(hello.SupportedProtos, identity.ProtoIdleWorker) {
		return nil, nil
	}
	if f.Size() >= f.maxWorkers() {
		f.warnOfFiles.Do(func() {
			f.log.Warn("turning workers away: raise this node's limit on open files (LimitNOFILE, or ulimit -Hn)", "limit", f.maxFiles, "workers", f.Size())
		})
		return nil, limit.ErrCrowded
	}
	return nil, f.handshakes.Await(busy)
}

// MaxConnections is how many the node can have in all. It would stop if its ledger could not open a file.
func (f *Fleet) MaxConnections() int { return f.maxFiles - f.spareFiles() }

// maxWorkers leaves some connections for labs, nodes and blobs.
func (f *Fleet) maxWorkers() int { return f.MaxConnections() - f.spareFiles() }

func (f *Fleet) spareFiles() int { return min(f.maxFiles/4, 1500) }

// PaceHandshakes gives those turns until ctx ends.
func (f *Fleet) PaceHandshakes(ctx context.Context) { f.handshakes.Run(ctx) }

// dismissAll ends every stream within the node's pace. The workers carry on working, and dial again.
func (f *Fleet) dismissAll() {
	pace := f.Pace()
	f.attendees.each(func(a *attendee) { a.dismissWithin(pace, nil) })
}

// Evacuate dismisses so many workers that all are gone within the longest pace, if it is called again after each
// interval. The caller may stop at any time.
func (f *Fleet) Evacuate(interval time.Duration) {
	const shrinkages = 5 // each to a third or so, which leaves under a hundredth
	count := max(int(interval.Seconds()*float64(reportsPerCore*f.cores)), f.Size()*shrinkages/int(longestPace/interval))
	f.attendees.each(func(a *attendee) {
		if count--; count >= 0 {
			a.dismiss()
		}
	})
}

// Shed dismisses some workers, those that run nothing first. It spares the node's own pool, and those whose answers this node is busy with.
func (f *Fleet) Shed(count int) {
	pace := f.paceOf(count)
	for _, running := range []bool{false, true} {
		if count == 0 {
			return
		}
		f.attendees.each(func(a *attendee) {
			beat := a.lastBeat.bare()
			if spared := len(beat.GetAnswering()) > 0 || a.peer.Owner == game.Referee; count > 0 && !spared && len(beat.GetProgress()) > 0 == running {
				a.dismissWithin(pace, errShed)
				count--
			}
		})
	}
}

func (a *attendee) dismissWithin(pace time.Duration, why error) {
	time.AfterFunc(rand.N(pace+1), func() { a.end(why) })
}
