// Package nodeside is a node's side of its conversation with one worker.
//
// A Conversation turns the worker's reports into news for the log, and the ledger into orders. Messages in both
// directions describe the current state, and not a change. So a conversation has no state that must be saved: any
// node can take the worker over, and the next message replaces a lost one. Like the ledger, it reads no clock and
// no socket.
package nodeside

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	maxErrorBytes = 500
	// An answer that has come to nothing this often is still examined, but no longer stops its
	// question's clock. Otherwise a liar could hold up its job by sending garbage.
	maxDrops = 3
	// More than any honest answer takes. A larger one would wait in memory for
	// the referee, only to be thrown out.
	maxAnswerBytes = trace.MaxStatementBytes + (trace.MaxReruns+1)*content.MaxInlineBytes
)

// A Conversation lasts as long as one stream. It is not safe for concurrent use.
type Conversation struct {
	// CommitGap is how long news may wait before it is logged. The caller keeps it up to date.
	CommitGap time.Duration
	// Pace is how long the node needs to hear from each of its workers. The caller keeps that up to date too.
	Pace time.Duration
	// Current is set by the caller once the ledger has all that was logged before the stream began.
	Current bool
	// OutOfTime is the leader's word that the worker has too little time left for any run. The caller keeps that up to date too.
	OutOfTime bool
	// Offers are the leader's latest too.
	Offers Offers
	// Waves is set by the caller, to the same for all of a node's conversations.
	Waves *Waves
	// Certificate is the worker's. The caller sets it.
	Certificate []byte
	// Uplink is for the caller to tell of the worker's uploads, from any goroutine.
	Uplink Uplink

	worker uint32
	key    ed25519.PublicKey

	// From the latest report.
	heard    uint64
	heardAt  time.Time
	capacity *pb.Capacity
	held     map[uint64]bool
	progress []*pb.Progress
	sending  bool // it says that it has sent more of its blobs

	// News that this node is seeing to, so that repeats cost nothing.
	inHand map[item]bool
	// How often the answer to each open question has come to nothing.
	drops map[item]int
	// Those that have come to nothing because this node was not fit to judge them.
	unjudged map[item]bool
	hinted   map[uint64]hinted // by attempt

	sent    *pb.Orders // the latest
	sendAt  time.Time  // when orders go out, changed or not; zero for never
	unheard uint64     // the seq of orders that the worker must not miss, until it has them
	resends int

	shelf shelf
	examiner
}

// An item is one thing that the ledger wants of an attempt: the answer to a
// question or, with serial 0, the end of its run.
type item struct {
	attempt uint64
	serial  uint32
}

// New returns the conversation for a worker that has proved that it holds key.
func New(worker uint32, key ed25519.PublicKey) *Conversation {
	return &Conversation{
		worker: worker, key: key, held: map[uint64]bool{}, inHand: map[item]bool{}, drops: map[item]int{}, sent: &pb.Orders{},
		unjudged: map[item]bool{}, hinted: map[uint64]hinted{}, examiner: examiner{markedAt: map[string]time.Time{}},
	}
}

// News is what a report has that the ledger is waiting for.
type News struct {
	// Hints are for the caller to log, once it has seen that the worker sent their chunks and has made those durable.
	Hints []*ledgerpb.AddHint

	commands    []*ledgerpb.Command
	commitments []commitment
	answers     []Answer
}

// Len returns the number of items in the news.
func (n News) Len() int { return len(n.commands) + len(n.commitments) + len(n.answers) }

type commitment struct {
	*pb.Commitment
	task  *pb.Task
	known bool // the job has this root already, with all its claims
}

// An Answer is to be examined, and the finding logged or the answer Dropped.
type Answer struct {
	*pb.Answer
	Task *pb.Task
	Ask  *pb.Ask
	// Held is the time from the grant of the attempt to its commitment, by the ledger's clock.
	Held time.Duration
	// Unjudged is set by the caller, if it drops the answer because this node was not fit to judge it.
	Unjudged bool
	// ToHear is set if the nodes have all the parts that its worker has listed. That worker's answer is the first of the two.
	ToHear []Signed
	// Again says that it has come to nothing before.
	Again bool
}

// Hear takes in a report. Whatever is not about the worker's own attempts, or is
// late or repeated, is passed over as if it had been lost.
func (d *Conversation) Hear(l *ledger.Ledger, r *pb.Report, now time.Time) News {
	var news News
	if r.Seq <= d.heard {
		return news
	}
	d.hearTransfers(r.Capacity)
	d.heard, d.heardAt, d.capacity = r.Seq, now, r.Capacity
	if c := d.capacity; c != nil && !platform.Plausible(c.Platforms) {
		c.Platforms = nil // they go to the leader with every heartbeat
	}
	if r.Heard >= d.unheard {
		d.unheard, d.resends = 0, 0
	}

	clear(d.held)
	d.progress = nil
	for _, p := range r.Held {
		if h, ok := d.wanted(l, item{attempt: p.Attempt}); ok && !d.held[p.Attempt] {
			d.held[p.Attempt] = true
			if p.Started {
				p.Prefix = plausible(p.Prefix, h.Job.Spec)
				d.progress = append(d.progress, p)
			}
		}
	}
	for _, c := range r.Commitments {
		if h, ok := d.take(l, item{attempt: c.Attempt}); ok {
			news.commitments = append(news.commitments, commitment{c, h.Task(), game.CommitmentOf(c).ClaimedFrom(h.Job, 0, h.Attempt)})
		} else if it := (item{attempt: c.Attempt}); l.Worker(d.worker).MaySendLateRoot(c.Attempt) && !d.inHand[it] && len(c.Root) == sha256.Size && len(c.Outline) <= maxOutlineBytes {
			d.inHand[it] = true // it earns nobody a verdict, so its signature does not matter
			late := &ledgerpb.LateRoot{Worker: d.worker, Attempt: c.Attempt, Root: c.Root, Outline: c.Outline}
			news.commands = append(news.commands, &ledgerpb.Command{Kind: &ledgerpb.Command_LateRoot{LateRoot: late}})
		}
	}
	for _, a := range r.Answers {
		if a.Serial == 0 || proto.Size(a) > maxAnswerBytes {
			continue
		}
		if h, ok := d.take(l, item{a.Attempt, a.Serial}); ok {
			answer := AnswerOf(h, a)
			answer.Again = d.drops[item{a.Attempt, a.Serial}] > 0
			news.answers = append(news.answers, answer)
		}
	}
	for _, f := range r.Failures {
		if h, ok := d.take(l, item{attempt: f.Attempt}); ok {
			c := &ledgerpb.Close{Reason: ledgerpb.Close_REASON_GIVEN_BACK, Attempt: f.Attempt, Error: printable(f.Error), Prefix: plausible(f.Prefix, h.Job.Spec)}
			if f.InProgram {
				c.Reason = ledgerpb.Close_REASON_FAILED
			}
			news.commands = append(news.commands, &ledgerpb.Command{Kind: &ledgerpb.Command_Close{Close: c}})
		}
	}
	news.Hints = d.hearHints(l, r)
	if tested := d.mark(d.worker, r.ProbeResults, now); tested != nil {
		news.commands = append(news.commands, &ledgerpb.Command{Kind: &ledgerpb.Command_Tested{Tested: tested}})
	}

	switch {
	case r.Receipt:
	case len(news.commitments)+len(news.answers) > 0 && d.CommitGap < ackWithin:
		d.sendBy(now.Add(ackWithin)) // what the news brings about may ride along
	default:
		d.sendBy(now)
	}
	return news
}

// maxOutlineBytes is more than the outline of the longest run. Only the ledger can tell whether that of a late root fits its job.
const maxOutlineBytes = 64 << 10

// plausible returns what the leader and the log may have of a prefix, or nil. Few are ever used, so their
// signatures are checked only then, by the ledger.
func plausible(p *pb.Prefix, spec *pb.Spec) *pb.Prefix {
	if len(p.GetSignature()) != ed25519.SignatureSize || !trace.Prefix(p.Outline).Fits(spec) {
		return nil
	}
	return &pb.Prefix{Outline: p.Outline, Signature: p.Signature}
}

// printable cuts a worker's text short, and makes it safe to show in a terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return ' '
		}
		return r
	}, strings.ToValidUTF8(text[:min(len(text), maxErrorBytes)], ""))
}

// wanted returns the attempt if the ledger is waiting for this item of it.
func (d *Conversation) wanted(l *ledger.Ledger, it item) (ledger.Held, bool) {
	h, ok := l.Attempt(it.attempt)
	if !ok || h.Worker != d.worker {
		return h, false
	}
	if it.serial == 0 {
		return h, h.State == ledger.Granted
	}
	return h, game.Awaited(h.Attempt) && h.Serial == it.serial
}

func (d *Conversation) take(l *ledger.Ledger, it item) (ledger.Held, bool) {
	h, ok := d.wanted(l, it)
	if !ok || d.inHand[it] {
		return h, false
	}
	d.inHand[it] = true
	return h, true
}

// Check verifies the news's signatures and outlines. It is apart from Hear because it
// is slow and needs no ledger. The caller must see that the commands are logged.
func (d *Conversation) Check(news News) (commands []*ledgerpb.Command, answers []Answer) {
	commands = news.commands
	for _, c := range news.commitments {
		if !trace.CommitmentSigned(d.key, c.task, c.Commitment) || !trace.CommitmentFits(c.task, c.Commitment) {
			delete(d.inHand, item{attempt: c.Attempt})
			continue
		}
		commit := &ledgerpb.Commit{Attempt: c.Attempt, Root: c.Root, RunUs: c.RunUs, TraceMib: c.TraceMib, Signature: c.Signature, Key: d.key, Failure: printable(c.Failure)}
		if !c.known {
			commit.Outline, commit.Claims = c.Outline, c.Claims
		}
		if len(c.Claims) > 0 {
			commit.Certificate = d.Certificate
		}
		commands = append(commands, &ledgerpb.Command{Kind: &ledgerpb.Command_Commit{Commit: commit}})
	}
	for _, a := range news.answers {
		if !trace.AnswerSigned(d.key, a.Task, a.Ask, a.Answer) {
			d.Dropped(a)
			continue
		}
		answers = append(answers, a)
	}
	return commands, answers
}

// Dropped says that an answer came to nothing, so that it may be sent again.
func (d *Conversation) Dropped(a Answer) {
	delete(d.inHand, item{a.Attempt, a.Serial})
	d.drops[item{a.Attempt, a.Serial}]++
	if a.Unjudged {
		d.unjudged[item{a.Attempt, a.Serial}] = true
	}
}

// Found returns the command that logs what the referee made of an answer.
func (a Answer) Found(f *pb.Finding) *ledgerpb.Command {
	answered := &ledgerpb.Answered{Attempt: a.Attempt, Serial: a.Serial, Finding: f}
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Answered{Answered: answered}}
}

// Heartbeat returns what the leader should know of the worker, or nil before its
// first report. uploading says that one of its states is arriving.
func (d *Conversation) Heartbeat(uploading bool) *ledgerpb.Heartbeat {
	if d.heard == 0 {
		return nil
	}
	p := &ledgerpb.Heartbeat{Worker: d.worker, Capacity: d.capacity, Progress: d.progress, Uplink: d.Uplink.read(d.heardAt)}
	for it := range d.inHand {
		if d.drops[it] < maxDrops {
			p.Answering = append(p.Answering, it.attempt)
		}
	}
	if uploading || d.sending {
		for _, ask := range d.sent.Asks {
			if trace.NeedsState(ask.Question) { // no other waits for an upload
				p.Answering = append(p.Answering, ask.Attempt)
			}
		}
	}
	for it := range d.unjudged {
		p.Unjudged = append(p.Unjudged, it.attempt)
	}
	slices.Sort(p.Answering)
	slices.Sort(p.Unjudged)
	return p
}
