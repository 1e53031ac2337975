package night

import (
	"cmp"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A toy job is shorter than the lab's, which has 200,000 steps in 448 stretches and
// 56 sections. The referee's checks are charged as if on the lab's job. That errs on
// the high side, since the lab's first and last stretches are shorter than the rest.
const (
	defaultSteps  = 1023
	stretchStates = 32
	labStretches  = 448
	labSections   = 56 // of which each is one stretch of the toy's
)

// A Batch is a number of like jobs.
type Batch struct {
	Name string
	Jobs int
	// Run is how long a job takes at speed 1.
	Run time.Duration
	// RunOf, if set, says that for each job instead.
	RunOf func(index int) time.Duration
	// Steps is 1,023 unless set. Progress is reported in whole steps.
	Steps   uint64
	Options *pb.BatchOptions
}

// submitted is a batch, and how it has fared.
type submitted struct {
	Batch
	id        uint32
	work      time.Duration // of one run of each job, at speed 1
	at, whole time.Duration
}

// Submit logs a batch at once, and returns its id.
func (n *Night) Submit(b Batch) uint32 {
	s := &submitted{Batch: b, at: n.Now, whole: Forever}
	specs := make([]*pb.Spec, b.Jobs)
	for i := range specs {
		// The toy's seed has 16 bits. The third byte keeps more jobs apart.
		serial := len(n.runTime)
		spec := ledgertest.Spec(ledgertest.Lasting, uint16(serial), cmp.Or(b.Steps, defaultSteps))
		spec.Input = content.Of(append(spec.Input.Inline, byte(serial>>16)))
		spec.Layout = &pb.Layout{StretchStates: stretchStates, FingerprintBytes: 4}
		run := b.Run
		if b.RunOf != nil {
			run = b.RunOf(i)
		}
		specs[i], n.runTime[string(spec.Input.Sha256)] = spec, run
		s.work += run
	}
	n.Do(ledgertest.Command(ledgertest.Stage(b.Name, cmp.Or(b.Options, &pb.BatchOptions{}), specs...)))
	s.id = ledger.ReadBatch(n.Store, b.Name).Id
	n.batches = append(n.batches, s)
	n.tally.openBatches++
	return s.id
}

// RunTime returns how long a job takes at speed 1.
func (n *Night) RunTime(spec *pb.Spec) time.Duration { return n.runTime[string(spec.Input.Sha256)] }

// Took returns the time from a batch's submission until it was whole, or
// [Forever] if it is not whole yet.
func (n *Night) Took(name string) time.Duration {
	for _, b := range n.batches {
		if b.Name == name && b.whole != Forever {
			return b.whole - b.at
		}
	}
	return Forever
}

// noteEnds notes which batches have just become whole: every job has ended, and every recall.
func (n *Night) noteEnds() {
	for _, b := range n.batches {
		if live := n.Ledger.Batch(b.id); b.whole == Forever && (live == nil || !ledger.Working(live.Batch)) {
			b.whole = n.Now
			n.tally.openBatches--
		}
	}
}
