package sim

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Prefixes, snapshots and the runs that start from them are the real ones. Only their times are modelled, as package worker has them.

// A younger run signs nothing.
const signAfter = 500 * time.Millisecond

// A foresight is the trace that a run will have made by its end.
type foresight struct {
	player   ledgertest.Player
	file     trace.MemoryFile
	root     []byte
	hashes   trace.Prefix
	sections []trace.Span
}

func (w *Worker) foresee(r *run) *foresight {
	if r.foresight == nil || r.foresight.player != r.Player {
		f := &foresight{player: r.Player}
		var err error
		if f.root, err = r.Player.Prover(w.auditor.Confess).Run(context.Background(), r.job(), &f.file, nil); err == nil {
			outline, _ := trace.ReadOutline(r.Task.Spec, &f.file, f.root)
			layout, _ := trace.LayoutOf(r.Task.Spec)
			if trace.ReadFailure(r.Task.Spec, &f.file) == "" {
				steps := outline.Steps(r.Task.Spec)
				f.sections = slices.Clone(slices.DeleteFunc(layout.Sections(), func(s trace.Span) bool { return s.Last >= steps }))
				f.hashes = slices.Clone(trace.Prefix(outline.Whole(r.Task.Spec)).Cut(len(f.sections)))
			}
		}
		r.foresight, r.prefix = f, nil
	}
	return r.foresight
}

// sign returns the prefix that a run has reached, or nil.
func (w *Worker) sign(r *run) *pb.Prefix {
	if r.Ran() < signAfter || w.home != nil {
		return nil
	}
	if r.Step() < r.signsAt && r.signsAs == r.Player {
		return r.prefix
	}
	f, signed := w.foresee(r), trace.Prefix(r.prefix.GetOutline()).Sections()
	reached := signed
	for reached < len(f.sections) && f.sections[reached].Last <= r.Step() {
		reached++
	}
	if r.signsAt, r.signsAs = 0, r.Player; reached < len(f.sections) {
		r.signsAt = f.sections[reached].Last
	}
	if reached > signed {
		r.prefix = &pb.Prefix{Outline: f.hashes.Cut(reached)}
		w.signPrefix(r)
		w.share(r)
	}
	return r.prefix
}

// unsigned stands for the signature of a prefix, until that is logged. Nothing reads it before then, and few prefixes get so far.
// It names its attempt, so that a prefix which is logged under another gets no signature, and counts for as little as a real one would.
func unsigned(attempt uint64) []byte {
	return binary.BigEndian.AppendUint64(bytes.Repeat([]byte{'?'}, ed25519.SignatureSize-8), attempt)
}

func (w *Worker) signPrefix(r *run) {
	if w.Behaviour == nil && w.weather.lasts == 0 { // or its key may change
		r.prefix.Signature = unsigned(r.Task.Attempt)
	} else {
		trace.SignPrefix(w.disk.key, r.Task, r.prefix)
	}
}

// signLogged makes the signatures that a proposal lacks.
func (n *Night) signLogged(p *ledgerpb.Proposal) {
	for _, command := range p.Commands {
		if c := command.GetClose(); c.GetPrefix() != nil && bytes.Equal(c.Prefix.Signature, unsigned(c.Attempt)) {
			if h, held := n.Ledger().Attempt(c.Attempt); held {
				c.Prefix = &pb.Prefix{Outline: c.Prefix.Outline}
				trace.SignPrefix(n.worker(h.Worker).disk.key, h.Task(), c.Prefix)
			}
		}
	}
}

// A legacy is a checkpoint in the folder that an owner's machines share.
type legacy struct {
	by       *run
	prefix   trace.Prefix
	storedAt time.Duration
}

// share leaves a checkpoint at the end of a run's prefix, if one is due.
func (w *Worker) share(r *run) {
	if w.Shares && r.Ran() >= r.shareAt {
		w.uplinkFreeAt = max(w.uplinkFreeAt, w.now) + w.timeToMove(r, cmp.Or(w.UpMbit, usualUpMbit))
		storing := w.uplinkFreeAt - w.now
		r.shareAt = r.Ran() + trace.ShareGap(r.Ran(), storing)
		r.Skip(0, w.timeToMove(r, cmp.Or(w.UpMbit, usualUpMbit))/2) // it stands still while the state is packed
		kept := w.legacies[w.Owner+r.Job()]
		w.legacies[w.Owner+r.Job()] = append(kept[max(0, len(kept)-1):], legacy{r, r.prefix.Outline, w.now + storing})
	}
}

func (w *Worker) timeToMove(r *run, mbit float64) time.Duration {
	if mbit == 0 {
		return 0
	}
	return time.Duration(float64(w.sizesOf[string(r.Task.Spec.Input.Sha256)].stateBytes) / (mbit * bytesPerMbit) * float64(time.Second))
}

// skipAhead has a finish, or an heir that finds a checkpoint, start part of the way through its run. It first has to load the state.
func (w *Worker) skipAhead(r *run) {
	from := trace.Prefix(r.Task.Finish.GetPrefix())
	loading := time.Duration(float64(time.Duration(w.sizesOf[string(r.Task.Spec.Input.Sha256)].stateBytes)*workPerByte) / w.Speed)
	for _, l := range w.legacies[w.Owner+r.Job()] {
		// A cheat counts its steps from 0.
		if w.Shares && !w.Hostile() && l.storedAt <= w.now && trace.Prefix(r.Task.Inherits.GetPrefix()).Extends(l.prefix) {
			if snapshot := l.snapshot(); snapshot != nil {
				from, r.inherited = l.prefix, snapshot
				w.auditor.Confess(r.Task.Attempt, w.auditor.Deed(l.by.Task.Attempt))
				w.auditor.Inherit(r.Task.Attempt, r.Task.Inherits.Attempt)
			}
		}
	}
	if from == nil {
		return
	}
	skipped := time.Duration(float64(r.Takes) * float64(from.LastState(r.Task.Spec)) / float64(ledgertest.Length(r.Task.Spec)))
	if h, _ := w.Ledger().Attempt(r.Task.Attempt); h.GetSpan() != nil {
		loading += w.timeToMove(r, w.DownMbit)
		if slices.Contains([]string{ledgertest.Lazy, ledgertest.Unending}, r.Player.Kind) { // from the middle, these would never reach their exits
			r.Player.Kind = ledgertest.Lie
		}
		if r.Player.Kind != "" && r.Player.Step > 0 { // a cheat counts its steps from its start
			if r.Player.Step -= int(from.LastState(r.Task.Spec)); r.Player.Step <= 0 {
				r.Player = ledgertest.Player{}
			}
		}
	}
	if r.inherited != nil {
		w.tally["runs inherited"]++
		loading += w.timeToMove(r, w.DownMbit)
		w.planner.Inherited(r.id, skipped)
	}
	r.skipped = min(max(0, skipped-r.Ran()), r.Takes)
	r.Skip(r.skipped, loading)
}

func (l legacy) snapshot() *pb.Content {
	f, job := l.by.foresight, ledgertest.JobOf(l.by.Task)
	ask := &pb.Ask{Root: f.root, Question: referee.State(job.Task.Spec, l.prefix)}
	answer, _, _ := trace.Honest(ledgertest.Toy{}).Reply(context.Background(), job, ask, &f.file)
	return answer.GetChunks()
}
