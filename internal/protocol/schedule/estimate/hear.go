package estimate

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// hearAnswering stops the clock on the answers that a node has in hand. A worker gives
// one large answer at a time, so that also stops the clock on its other large ones.
func (s *State) hearAnswering(w *Worker, answering []uint64) {
	blocked := false
	for _, id := range answering {
		a := w.Attempt(id)
		if a != nil && a.Job.Disputed {
			w.DisputedAt = s.Now
		}
		if a != nil && a.Awaited() {
			a.Since, a.InHand, blocked = s.Now, true, blocked || a.HasLargeStates()
		}
	}
	for i := 0; blocked && i < len(w.Attempts); i++ {
		if a := w.Attempts[i]; a.HasLargeStates() && a.Awaited() {
			a.Since = s.Now
		}
	}
}

// HasLargeStates reports whether the answer that it owes takes its turn with the other large ones of its worker.
func (a *Attempt) HasLargeStates() bool {
	return resources.StateBytes(a.Job.Spec) > content.MaxInlineBytes && !a.IsSlight()
}

// IsSlight reports whether the answer that it owes takes no time to make or to send.
func (a *Attempt) IsSlight() bool { return resources.IsSlight(a.Job.Spec, a.Question) }

// learnLag moves the fleet's lag one small step toward the time that an output took to arrive. Steps that do not
// depend on that time make the lag follow the median, which a few workers cannot move.
func (s *State) learnLag(a *Attempt) {
	if a.SeenSerial == 0 && a.Serial > 0 {
		a.Began = s.Now // it was asked and answered between two sweeps
	}
	switch step := max(Scale(s.Lag, lagStep), BriefRun); {
	case a.Serial == 0 || a.Job.Disputed: // in a dispute, a side may be stalling
	case a == a.Job.Attempts[0] || a.AskedEarly: // it may have delivered early, long ago
	case s.Now-a.Began-a.Job.Handling-ShortCommitInterval > s.Lag: // few deliveries replay anything
		s.Lag += step
	default:
		s.Lag = max(0, s.Lag-step)
	}
}

// hearProgress reports whether a run has started, or gone back.
func (s *State) hearProgress(w *Worker, p *pb.Progress) (news bool) {
	a := w.Attempt(p.Attempt)
	if a == nil || !a.Granted() {
		return false
	}
	if len(p.Prefix.GetOutline()) > len(a.Prefix.GetOutline()) {
		w.handsOn = w.handsOn || a.Interchangeable && a.Prefix != nil
		a.Prefix, a.SignedTo = p.Prefix, trace.Prefix(p.Prefix.Outline).LastState(a.Job.Spec)
	}
	grown := s.hearAside(w, a, p)
	step := min(p.Step, a.allSteps)
	// A restarted run goes back to its last checkpoint, which may be its start, and what it redoes
	// is progress. That is believed only a few times, or a staller could go to and fro for ever.
	restarted := step < a.Step && a.restarts < maxRestarts
	if restarted {
		a.restarts++
	}
	if news = restarted || !a.Started; news || step > a.Step {
		if !a.Started {
			s.allowForEarlierDownload(w, a, p)
			a.StartedAt, a.queuedFor = s.Now, min(s.Now-a.Began, a.queuedFor)
		}
		a.Started, a.Step, a.Ran = true, step, Duration(float64(p.RunUs)*float64(time.Microsecond))
		if a.Ran = max(a.Ran, s.SeenRunning(a)); a.Finishes != 0 { // the estimates are of whole runs
			a.Ran += Scale(s.LongestRun(a.Job), SignedShare(a.Job, a.Job.Attempt(a.Finishes).PrefixEnd()))
		}
		if a.IsSpan { // its steps tell how far it is
			a.Ran = min(a.Ran, s.Now-a.StartedAt)
		}
		a.Since, w.AdvancedAt = s.Now, s.Now
		a.Timing.Trials[w.PartyName].advance(a.Ran)
	}
	return news || grown
}

// traffic is when a worker last said that bytes of blobs had arrived, and had left. Zero is never.
type traffic struct {
	receivedAt, sentAt time.Duration
	received, sent     uint64 // bytes
	// Uplink is the latest that a node has seen of its uploads, or nil.
	Uplink *ledgerpb.Uplink
}

// A Download is what an attempt may have to wait for. Its worker fetches for the attempts ahead of it first.
type Download struct {
	Staged bool // its worker had what the batch shares when it was granted
	// The most bytes in all, and the part that is of inputs which are not staged.
	AllBytes, OwnBytes uint64
}

func SlowestTransfer(bytes uint64) time.Duration { return TimeToMove(bytes, SlowestLinkBytesPerSecond) }

// LastTransfer returns how long a batch with nothing else left to do waits for a transfer, before the job gets another run.
func LastTransfer(bytes uint64) time.Duration {
	return max(LeastLastTransfer, TimeToMove(bytes, SlowLinkBytesPerSecond))
}

func (s *State) hearTraffic(w *Worker, c *pb.Capacity) {
	if c.GetReceivedBytes() != w.received {
		w.receivedAt, w.received = max(s.Now, 1), c.GetReceivedBytes()
	}
	if c.GetSentBytes() != w.sent {
		w.sentAt, w.sent = max(s.Now, 1), c.GetSentBytes()
	}
}

func (s *State) Receiving(w *Worker) bool {
	return w.receivedAt > 0 && s.Now-w.receivedAt <= longestLull && w.Capacity.GetPreparing() && s.Now-w.HeardAt <= AbsentAfter
}

func (s *State) Sending(w *Worker) bool {
	return w.Present && w.sentAt > 0 && s.Now-w.sentAt <= longestLull
}

// NoteCrowding keeps count of how long workers have been staging, in each party and in the fleet. It counts down again when they are not.
func (s *State) NoteCrowding(elapsed time.Duration) {
	count := func(crowded *time.Duration, staging bool) {
		if staging {
			*crowded = min(*crowded+elapsed, longestLull)
		} else {
			*crowded = max(*crowded-elapsed, 0)
		}
	}
	stagers, parties := 0, map[string]bool{}
	for _, w := range s.Receivers {
		if len(w.Capacity.GetStaging()) > 0 {
			stagers, parties[w.PartyName] = stagers+1, true
		}
	}
	count(&s.crowded, float64(stagers) > crowdedShare*float64(len(s.Active)))
	for name, p := range s.Parties {
		count(&p.Crowded, parties[name])
	}
}

// Crowding returns how much longer w is waited for, because the downloads of others may fill its link. Its own
// connection then loses packets, and can be silent for half a minute.
func (s *State) Crowding(w *Worker) time.Duration {
	return max(s.crowded, w.Party.Crowded)
}

// allowForEarlierDownload is for a run that has just been heard of. It may have had its download under an earlier leader.
func (s *State) allowForEarlierDownload(w *Worker, a *Attempt, p *pb.Progress) {
	if a.Id < s.firstGrant && w.receivedAt > 0 {
		bytes, ran := a.Job.InputBytes(), Duration(float64(p.RunUs)*float64(time.Microsecond))
		a.Began = max(a.Began, min(s.Now-ran, s.At(a.SinceMs)+min(SlowestTransfer(bytes), LastTransfer(bytes))))
	}
}

// HearWorker takes in one heartbeat. It reports whether that says more than that the worker's runs go on.
func (s *State) HearWorker(w *Worker, node uint32, beat *ledgerpb.Heartbeat) (news bool) {
	if beat.Gone {
		if w.Present && w.Node == node { // it may have moved already
			w.Present, w.LeftAt, w.Owner.Leaver = false, s.Now, w
		}
		return true
	}
	if w.joinedAt == 0 {
		s.noteJoining(w)
	}
	c := beat.Capacity
	slots := int(min(max(c.GetSlots(), 1), MaxSlots))
	news = !w.Present || w.Uneasy || w.Slots != slots || w.draining != c.GetDraining() || c.GetPreparing() || len(beat.HeldUp) > 0 ||
		len(beat.Progress) < w.Slots || len(beat.Progress) != len(w.Queue)
	s.hearTraffic(w, c)
	w.Uplink = cmp.Or(beat.Uplink, w.Uplink)
	w.Node, w.Present, w.HeardAt, w.Capacity, w.draining, w.Slots = node, true, s.Now, c, c.GetDraining(), slots
	for _, a := range w.Attempts {
		if a.HeldUp || s.Now < w.ExcusedUntil {
			a.Since = s.Now
		}
		if !a.HeldUp {
			a.HeldUpSince = s.Now
		}
		a.InHand = false
		a.HeldUp, a.Unjudged = slices.Contains(beat.HeldUp, a.Id), slices.Contains(beat.Unjudged, a.Id)
	}
	w.ExcusedUntil = 0
	for _, progress := range beat.Progress {
		news = s.hearProgress(w, progress) || news
	}
	s.hearAnswering(w, beat.Answering)
	return news
}

// CheckPresence notices a worker that has gone quiet. If its node went quiet
// too, the fault is ours, and its timeouts wait until it is back.
func (s *State) CheckPresence(w *Worker) {
	if w.Present && s.Now-s.NodeHeard[w.Node] > NodeDownAfter {
		w.Present, w.ExcusedUntil, s.UpsetAt = false, s.Now+AbsentAfter, s.Now
	}
	w.Present = w.Present && s.Now-w.HeardAt <= AbsentAfter
	for i := 0; s.Now-w.HeardAt > AbsentAfter && i < len(w.Attempts); i++ {
		w.Attempts[i].HeldUp = false // no node will say when that outage ends
	}
}
