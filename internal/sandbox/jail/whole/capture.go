package whole

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// Captured is what the last pass of [Capture] saw.
type Captured struct {
	// Exited says that the job ran to its end, and Took is how long it ran.
	Exited bool
	Took   time.Duration
	// Filling is the part of that in which it mostly took new memory. It does not count against the patience.
	Filling time.Duration
	// MemoryBytes is the least limit on memory that would have done, and DiskBytes the most that its files took.
	MemoryBytes, DiskBytes uint64
	// PeakBytes is the most memory that it could touch at one time.
	PeakBytes uint64
	// Written are the names of its outputs so far, and Scratch those of what it has in /tmp.
	Written, Scratch []string
	// Links has the targets of those that it has made or inherited, by their names.
	Links map[string]string
	// ReadInput says that it has read its standard input.
	ReadInput bool
	// UsesStreams is that of [kernel.Observed].
	UsesStreams bool
	// Threads is the most that it has had at once, or zero if it has started none.
	Threads int
	// Ranks is the most that it has had at once, or zero if it has launched none.
	Ranks int
	// Doubt is set if a job that does the same will run twice.
	Doubt *home.Doubt
	// WroteHostName says that it has put the made-up name of its machine in a file, or the same letters.
	WroteHostName bool
}

// Capture runs a job in the jail, to its exit or for this long, while r answers its questions about files
// from this machine. Each call of newJob must give the job with a fresh folder. It calls tick often.
//
// The place of every library is fixed before a program starts. So a library that turns up during a pass is
// loaded into the heap, just well enough to find the next ones, and another pass follows with all of them in
// place. The last pass learns nothing that changes the program, and so it runs as it will on a worker.
func Capture(ctx context.Context, r *home.Recorder, newJob func() (program.Job, error), memoryBytes uint64, patience time.Duration, tick func(time.Duration)) (*Captured, error) {
	for sweeps := new(image.Sweeps); ; {
		job, err := newJob()
		if err != nil {
			return nil, err
		}
		r.Changed = false
		c, err := capturePass(ctx, r, sweeps, job, memoryBytes, patience, tick)
		_, refused := errors.AsType[*home.Refusal](err)
		// A long job that has reached its end has asked for all that it needs, and is not worth running twice.
		const long = time.Minute
		if !r.Changed || refused || ctx.Err() != nil || err == nil && c.Exited && (c.Took > long || r.NeedsNoOtherPass()) {
			return c, err
		}
	}
}

func capturePass(ctx context.Context, r *home.Recorder, sweeps *image.Sweeps, job program.Job, memoryBytes uint64, patience time.Duration, tick func(time.Duration)) (*Captured, error) {
	defer r.EndPass()
	p := &Program{others: newExecutables(sweeps), build: &Build{Home: r.Tree}, memoryBytes: memoryBytes, reach: new(reach)}
	err := p.build.FindCode()
	if p.build.Sweeps = sweeps; err != nil {
		return nil, err
	}
	if p.image, err = image.Load(p.build.Files, memoryBytes, image.Capturing.Apply, p.build.allowGenerated); err != nil {
		return nil, err
	}
	if p.jail, err = jail.New(p.image); err != nil {
		return nil, err
	}
	defer p.jail.Close()
	defer p.others.close()
	m, err := p.start(job)
	if err != nil {
		return nil, err
	}
	defer m.Close()

	// A pass that will be repeated ends early, once its start-up seems over.
	const slice, quiet, startUp = 100 * time.Millisecond, 500 * time.Millisecond, 10 * time.Second
	c, began := new(Captured), time.Now()
	var memory gauge
	for known, learned, linking := 0, time.Duration(0), time.Duration(0); !c.Exited; {
		m.allow(slice)
		err := m.answerCalls(c)
		if failure, ok := errors.AsType[*jail.Failure](err); ok && failure.OutOfTime && m.lane.kernel.MayBeInterrupted() {
			for _, l := range m.lanes {
				l.ran, l.known = instructionsInTurn, instructionsInTurn/16
			}
			err = cmp.Or(m.passWork(), err) // as the ends of a job's steps will
		}
		observed := m.kernel.Observed()
		c.ReadInput, c.Threads, c.Ranks = observed.ReadInput, observed.Threads, observed.Ranks
		if exit, ok := errors.AsType[*kernel.Exit](err); ok && exit.Status == 0 {
			c.Exited = true
		} else if failure, ok := errors.AsType[*jail.Failure](err); !ok || !failure.OutOfTime {
			return c, m.explain(err)
		}
		if !c.Exited && memory.isFilling(m, slice) {
			c.Filling += time.Since(began) - c.Took
		}
		if c.Took = time.Since(began); len(r.Entries) > known {
			known, learned = len(r.Entries), c.Took
		}
		isOver := c.Took-c.Filling > patience && (!r.Changed || c.Took > startUp) || r.Changed && c.Took > learned+quiet && learned < startUp
		// However slow this machine is, a build that lacks a library which its program needs at the start is of no use.
		if isOver && !c.Exited && linking < mostLinking && m.lane.running.isLinking() {
			isOver, linking = false, linking+slice
		}
		if ctx.Err() != nil || isOver {
			break
		}
		tick(c.Took)
	}
	c.MemoryBytes, c.UsesStreams = m.kernel.Observed().MemoryBytes, m.kernel.Observed().UsesStreams
	c.PeakBytes = p.reach.mostBytes.Load()
	c.Scratch, c.Doubt = m.kernel.LeftInScratch(), m.kernel.Looks.Doubt(r.Epoch())
	c.WroteHostName = m.kernel.WroteHostName()
	own, err := job.Files.AllOwn()
	c.Links = map[string]string{}
	for _, o := range own {
		if o.Target != "" {
			c.Links[o.Name] = o.Target
		}
	}
	return c, errors.Join(ctx.Err(), err, job.Files.EachOutput(func(name string, _ uint64, _ io.Reader) error {
		c.Written = append(c.Written, name)
		return nil
	}))
}

// mostLinking is the processor time for which a pass goes on beyond its end, for a dynamic linker that never finishes.
const mostLinking = time.Minute

// isLinking reports whether its dynamic linker may have libraries left to map. glibc's sets the thread pointer when it has them all.
func (p *process) isLinking() bool { return p.image.Linker != nil && p.Regs.Fs_base == 0 }

// answerCalls runs the job until it ends, fails or has used the time that it was allowed.
func (m *instance) answerCalls(c *Captured) error {
	return m.run(budget{
		work: unlimited, calls: unlimited, prepare: func(*share) {},
		afterCall: func() { c.DiskBytes = max(c.DiskBytes, m.job.Files.UsedBytes()) },
	})
}
