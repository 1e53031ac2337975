package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A toy job is shorter than the lab's, which has 200,000 steps.
const defaultSteps, stretchStates = 1023, 32

// A Batch is a number of like jobs.
type Batch struct {
	Name string
	Jobs int
	// Run is how long a job takes at speed 1.
	Run time.Duration
	// RunOf, if set, says that for each job instead.
	RunOf func(index int) time.Duration
	// CoresOf, if set, says how many cores each job asks for. Its time is that with all of them.
	CoresOf func(index int) int
	// DeclaredOf, if set, is how long the lab says that each job takes. A node then puts them in order.
	DeclaredOf func(index int) time.Duration
	// Crashes, if set, says in which jobs the program fails, once their time is up.
	Crashes func(index int) bool
	// Steps is 1,023 unless set. Progress is reported in whole steps.
	Steps uint64
	// StepsOf, if set, says that for each job instead. The leader takes a job's length from its steps.
	StepsOf func(index int) uint64
	Options *pb.BatchOptions
	// Jail is the share by which a run takes longer than a bare one, and StartUp is added to that, at speed 1.
	// The ideal has neither.
	Jail    float64
	StartUp time.Duration
	// SharedBytes is an input of all jobs, which workers stage. With OwnBytes in its place, each job has an input of its own.
	SharedBytes, OwnBytes int64
	// SizesOf, if set, gives the bytes of each job's state and output.
	SizesOf func(index int) (state, output int64)
	// Executable charges its answers as those about an executable, by default with 100 MB of memory and 10 MB of output.
	Executable bool
	// Trial, if set, makes its jobs run to their exit, with the default bound. The program's trial
	// took so long at speed 1, and each job has a step for each StepTime of its run.
	Trial, StepTime time.Duration
	// Shape, if set, has the last word on each job's spec. Admission tests are then set on the first job and on the last.
	Shape func(index int, spec *pb.Spec)
}

func (b Batch) sizes(index int) (s sizes) {
	if b.SizesOf != nil {
		s.stateBytes, s.outputBytes = b.SizesOf(index)
	} else if b.Executable {
		s = labSizes
	}
	return s
}

// submitted is a batch, and how it has fared.
type submitted struct {
	Batch
	id        uint32
	work      time.Duration // of one run of each job, at speed 1
	at, whole time.Duration
	downloads int // under way
}

// Submit logs a batch at once, and returns its id.
func (n *Night) Submit(b Batch) uint32 {
	s := &submitted{Batch: b, at: n.now, whole: Forever}
	specs := make([]*pb.Spec, b.Jobs)
	for i := range specs {
		// The toy's seed has 16 bits. The third byte keeps more jobs apart.
		serial := len(n.runTimes)
		run, nature := b.Run, ledgertest.Lasting
		if b.Crashes != nil && b.Crashes(i) {
			nature = ledgertest.Failing
		}
		if b.RunOf != nil {
			run = b.RunOf(i)
		}
		steps := cmp.Or(b.Steps, defaultSteps)
		if b.StepsOf != nil {
			steps = b.StepsOf(i)
		}
		spec := ledgertest.Spec(nature, uint16(serial), steps)
		spec.Layout = &pb.Layout{StretchStates: stretchStates, FingerprintBytes: 4}
		if b.Trial > 0 {
			spec = ledgertest.Spec(nature, uint16(serial), uint64(max(run/b.StepTime, 1)))
			ledgertest.AsExecutable(spec, trace.DefaultBound, uint64(max(b.Trial/b.StepTime, 1)))
		}
		spec.Input = content.Of(append(spec.Input.Inline, byte(serial>>16)))
		specs[i], n.runTimes[string(spec.Input.Sha256)] = spec, run+time.Duration(b.Jail*float64(run))+b.StartUp
		n.executables[string(spec.Input.Sha256)] = b.Executable
		if b.SharedBytes > 0 {
			spec.Files = ledgertest.Ballast(b.Name, uint64(b.SharedBytes))
		} else if b.OwnBytes > 0 {
			spec.Files = ledgertest.Ballast(fmt.Sprint(b.Name, i), uint64(b.OwnBytes))
		}
		sizes := b.sizes(i)
		if n.sizesOf[string(spec.Input.Sha256)] = sizes; b.Trial > 0 && b.SizesOf != nil {
			spec.Bundle.DiskBytes = max(spec.Bundle.DiskBytes, uint64(sizes.outputBytes))
		}
		if b.Trial > 0 && b.DeclaredOf != nil {
			spec.Bundle.MemoryBytes = max(spec.Bundle.MemoryBytes, uint64(sizes.stateBytes))
		}
		if b.Trial > 0 && n.Memory.PerSlot > 0 {
			n.setMemory(spec, uint64(sizes.stateBytes))
		}
		if b.CoresOf != nil && b.CoresOf(i) > 1 {
			spec.Bundle = cmp.Or(spec.Bundle, &pb.Bundle{Platforms: []string{ledgertest.Platform}})
			spec.Bundle.Cores = uint32(b.CoresOf(i))
		}
		if b.Shape != nil {
			b.Shape(i, spec)
		}
		s.work += run * time.Duration(resources.Cores(spec))
	}
	firstTest := len(n.tests)
	if n.setTest(specs[0]); b.Shape != nil {
		n.setTest(specs[len(specs)-1])
	}
	n.Until(time.Hour, func() bool { return n.log.leader != nil })
	stage := ledgertest.Stage(b.Name, cmp.Or(b.Options, &pb.BatchOptions{}), specs...)
	stage.Batch.Programs = [][]byte{specs[0].Program}
	if b.DeclaredOf != nil {
		for i, job := range stage.Jobs {
			job.RunMs = b.DeclaredOf(i).Milliseconds()
		}
		schedule.PutInOrder(stage.Jobs, specs[0].Input.Sha256)
	}
	n.Do(stage)
	s.id = ledger.ReadBatch(n.Store, b.Name).Id
	for i := firstTest; b.SharedBytes > 0 && i < len(n.tests); i++ { // so that workers stage before they sit it
		n.tests[i].Batch = s.id
	}
	for _, node := range n.nodes {
		if node.up && b.SharedBytes > 0 {
			node.giveTurns()
		}
	}
	if len(n.batches) == 0 {
		n.meter.hostileShare = n.hostileShare()
	}
	n.batches = append(n.batches, s)
	n.meter.openBatches++
	return s.id
}

// RunTime returns how long a job or a leg takes at speed 1.
func (n *Night) RunTime(spec *pb.Spec) time.Duration {
	whole := n.runTimes[string(spec.Input.Sha256)]
	if spec.Leg == nil {
		return whole
	}
	return whole / time.Duration(ledgertest.Length(trace.WholeRun(spec))) * time.Duration(ledgertest.Length(spec))
}

// Started returns the share of the live batches' jobs that have started.
func (n *Night) Started() float64 {
	var started, jobs uint32
	for _, b := range n.Ledger().Batches() {
		started, jobs = started+b.Started, jobs+b.Jobs
	}
	return float64(started) / float64(max(jobs, 1))
}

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

// noteEnds notes which batches have just become whole: every job has ended, and every recall and download.
func (n *Night) noteEnds() {
	for _, b := range n.batches {
		if live := n.Ledger().Batch(b.id); b.whole == Forever && b.downloads == 0 && (live == nil || !ledger.Working(live.Batch) && !n.awaitsVerdict(live)) {
			b.whole = n.now
			n.meter.openBatches--
		}
	}
}

// awaitsVerdict reports whether a lab that downloads must still wait, since a verdict may recall what it has.
func (n *Night) awaitsVerdict(b *ledger.Batch) bool {
	return n.network.downloaded != nil && len(ledger.ReadHearings(n.Store, b.Id)) > 0
}
