package sim

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A node gives up on a stream that has been quiet for this long.
const quietFor = 30 * time.Second

// A stream joins a worker to its conversation on a node. It is worse than the real
// thing: messages on it can be repeated, and overtake each other.
type stream struct {
	worker *Worker
	id     uint32
	key    ed25519.PublicKey

	node         *node // nil once that end is closed
	conversation *nodeside.Conversation
	heartbeat    *ledgerpb.Heartbeat
	heardAt      time.Duration
	alarm        alarm
}

// attend opens a stream for a worker, unless the node does not know its key.
func (n *node) attend(w *Worker) *stream {
	key := w.disk.key.Public().(ed25519.PublicKey)
	record := n.ledger.WorkerNamed(w.Owner, w.name)
	if record == nil || !bytes.Equal(record.Key, key) {
		return nil
	}
	if old := n.streamOf(record.Id); old != nil {
		old.dismiss()
	}
	s := &stream{worker: w, id: record.Id, key: key, node: n, conversation: nodeside.New(record.Id, key), heardAt: n.now}
	for len(n.streams) <= int(s.id) {
		n.streams = append(n.streams, nil)
	}
	n.streams[s.id], s.conversation.Waves = s, n.waves
	return s
}

func (n *node) streamOf(worker uint32) *stream {
	if int(worker) >= len(n.streams) {
		return nil
	}
	return n.streams[worker]
}

// carry delivers a message to one end: never, once, or twice.
func (s *stream) carry(to *process, deliver func()) {
	w, weather := s.worker, &s.worker.weather
	switch {
	case w.home != nil:
		to.later(0, deliver)
	case w.now < w.cutUntil || w.chance(weather.loss):
		w.tally["messages lost"]++
	default:
		to.later(weather.latency+w.upTo(weather.latency), deliver)
		if w.chance(weather.echo) {
			to.later(w.upTo(5*time.Second), deliver)
		}
	}
}

func (s *stream) report(r *pb.Report) {
	if s.node != nil {
		s.carry(&s.node.process, func() { s.hear(r) })
	}
}

func (s *stream) hear(r *pb.Report) {
	n := s.node
	if n == nil {
		return
	}
	s.heardAt, s.conversation.CommitGap = n.now, n.log.commitGap()
	news := s.conversation.Hear(n.ledger, r, n.clock())
	commands, answers := s.conversation.Check(news)
	for _, hint := range news.Hints {
		commands = append(commands, ledgertest.Command(hint))
	}
	n.post(commands...)
	s.worker.showUpload()
	s.heartbeat = s.conversation.Heartbeat(s.worker.uploading())
	if s.heartbeat != nil {
		s.heartbeat.HeldUp = slices.Clone(s.worker.rebuilding)
	}
	n.addHeartbeat(s.heartbeat)
	for _, a := range answers {
		n.later(n.upTo(n.weather.logLatency), func() { s.examine(a) })
	}
	s.order()
}

func (s *stream) examine(a nodeside.Answer) {
	if s.node == nil {
		return
	}
	n := s.node
	finding, work, err := n.judge(a, s.worker.Speed)
	if err != nil {
		s.conversation.Dropped(a)
		return
	}
	var done time.Duration
	for _, check := range work {
		done = max(done, n.queueCheck(check))
	}
	n.later(done, func() { n.post(a.Found(finding)) })
}

func (s *stream) order() {
	n, w := s.node, s.worker
	if n == nil {
		return
	}
	if n.now-s.heardAt >= quietFor || !bytes.Equal(n.ledger.Worker(s.id).Key, s.key) {
		s.dismiss()
		return
	}
	s.conversation.OutOfTime, s.conversation.Offers = slices.Contains(n.outOfTime, s.id), n.offers[n.id]
	orders, next := s.conversation.Orders(n.ledger, n.tests, n.clock())
	if orders != nil {
		s.carry(&w.process, func() {
			if w.stream == s {
				w.planner.Ordered(w.clock(), w.host.Hear(orders))
				w.act()
			}
		})
	}
	wait := s.heardAt + quietFor - n.now
	if !next.IsZero() {
		wait = min(wait, next.Sub(n.clock()))
	}
	n.ringBy(&s.alarm, wait, s.order)
}

// dismiss closes the node's end.
func (s *stream) dismiss() {
	if n := s.node; n != nil {
		n.streams[s.id] = nil
		n.addHeartbeat(&ledgerpb.Heartbeat{Worker: s.id, Gone: true})
		s.node = nil
		s.hangUpOnWorker()
	}
}

func (s *stream) hangUpOnWorker() {
	s.carry(&s.worker.process, func() {
		if s.worker.stream == s {
			s.worker.disconnect()
		}
	})
}

func (s *stream) hangUpOnNode() {
	if s.node != nil {
		s.carry(&s.node.process, s.dismiss)
	}
}
