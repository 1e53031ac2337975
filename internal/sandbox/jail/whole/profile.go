package whole

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// findPace is [Program.Try] for a build that names no function. It runs the job in translation, to see
// which code runs how often. Then it runs the job's beginning with the meters that it has fitted, to time them.
func (p *Program) findPace(start func(program.Program) (program.Instance, error), patience time.Duration) (*Trial, error) {
	if len(p.build.Pace.Meters) > 0 {
		return nil, errors.New("the build has its meters already")
	}
	t := &Trial{Pace: Pace{Step: p.build.Pace.Step}}
	profiles := map[string]*profile{}
	windows, err := p.profile(start, patience, t, profiles)
	if err != nil {
		return nil, err
	}
	b := *p.build
	for path, seen := range profiles {
		// What a tool has done briefly says little of what it will do after the trial's end, and a step that no meter ends is taken again.
		// Under a deadline it says as little of other members, and a run that ends within one step would not count against that.
		const fewInstructions = 1 << 27
		switch {
		case len(profiles) > 1 && (!t.Exited || t.hasDeadline) && instructionsIn(seen.windows) < fewInstructions:
		case path == p.image.Path:
			t.Pace.Meters = fit(seen.image, seen.windows)
		case t.Pace.Others == nil:
			t.Pace.Others = map[string][]image.Meter{}
			fallthrough
		default:
			t.Pace.Others[path] = fit(seen.image, seen.windows)
		}
	}
	b.Pace, b.Sweeps = t.Pace, p.others.sweeps
	metered, err := Load(&b, p.image.MemoryBytes, p.stepLimit)
	if err != nil {
		return nil, err
	}
	defer metered.jail.Close()
	defer metered.others.close()
	if t.Pace.Speed, err = metered.speed(start, patience, instructionsIn(windows)); err != nil {
		return nil, err
	}
	var steps float64
	for _, w := range windows {
		steps += w.instructions / float64(t.Pace.instructions(t.Pace.budget(uint64(steps), w.stateBytes)))
	}
	t.StepsTaken = uint64(steps) + 1
	return t, nil
}

func isCleanExit(err error) bool {
	exit, exited := errors.AsType[*kernel.Exit](err)
	return exited && exit.Status == 0
}

// callsInTrialsPart take about a second. A script spends its time on calls, so a part of its trial would otherwise pass the limit on a step.
const callsInTrialsPart = 50 * callsPerStep

// A profile is what the processes of one executable have run, in each window in which any has.
type profile struct {
	image   *image.Image
	windows []window
}

// profile fills those in, by path. It returns the windows of the whole job, without their runs.
func (p *Program) profile(start func(program.Program) (program.Instance, error), patience time.Duration, t *Trial, profiles map[string]*profile) (windows []window, err error) {
	// The first windows are short, so that even a trial of a few turns has some that its main loop fills.
	// Each later one is a share of all before it, so a trial of any length has about a thousand.
	const shortWindows, parts, mostEntries = 512, 32, 1 << 22
	started, err := start(p)
	if err != nil {
		return nil, err
	}
	m := started.(*instance)
	defer m.Close()
	var took time.Duration
	var memory gauge
	var total int64
	var zeros float64 // the sum of each window's, times its instructions
	for entries := 0; !t.Exited && took < patience && entries < mostEntries; {
		allowed := int64(leastInstructions)
		if len(windows) >= shortWindows {
			allowed = max(allowed, total/parts)
		}
		before := took
		var taken int64             // by the lane that has run most
		isOpen := map[string]bool{} // whether an executable has a window for this one
		m.allow(p.stepLimit + patience)
		err := m.run(budget{
			work: allowed, calls: callsInTrialsPart,
			prepare: func(s *share) { s.translator, s.counts, s.began = s.Translate(true), true, s.OwnTime() },
			finish: func(s *share) error {
				path := s.image.Path
				seen := cmp.Or(profiles[path], &profile{image: s.image})
				if profiles[path] = seen; !isOpen[path] {
					seen.windows, isOpen[path] = append(seen.windows, window{}), true
				}
				w := &seen.windows[len(seen.windows)-1]
				for addr, runs := range s.translator.Tallies() {
					w.runs, entries = append(w.runs, blockRuns{addr, runs}), entries+1
				}
				w.instructions += float64(max(s.spent, 1))
				s.lane.ran += uint64(max(s.spent, 1))
				s.lane.known, taken, took = s.lane.ran, max(taken, int64(s.lane.ran)), took+s.OwnTime()-s.began
				return nil
			},
		})
		if err == nil && m.lane.kernel.MayBeInterrupted() { // or a loop that waits for another process would be all that the trial sees
			err = m.passWork()
		}
		if err == nil {
			err = m.settleUnlessEndless(uint64(len(windows)))
		}
		if t.Exited = isCleanExit(err); err != nil && !t.Exited {
			return nil, m.explain(err)
		}
		if memory.isFilling(m, took-before) {
			took = before
		}
		w := window{instructions: float64(taken), stateBytes: m.lane.running.stateBytes()}
		windows, total = append(windows, w), total+taken
		t.MemoryBytes = max(t.MemoryBytes, w.stateBytes)
		zeros += w.instructions * max(0, float64(m.lane.running.touchedBytes())-float64(w.stateBytes))
	}
	if mean := zeros / float64(total); mean > bytesPerStep {
		t.Pace.ZeroBytes = powerOfTwo(mean)
	}
	if t.MemoryBytes > 2*bytesPerStep {
		const precision = 4 // a few pages more must seldom make another build
		unit := uint64(powerOfTwo(float64(t.MemoryBytes>>20) / precision))
		t.Pace.StateMiB = (t.MemoryBytes>>20 + unit/2) / unit * unit
	}
	t.Limit, t.Observed, t.hasDeadline = m.enoughMemory(), m.observed(), m.kernel.Observed().HasDeadline
	return windows, nil
}

// speed returns the weight that the meters take in a microsecond.
func (p *Program) speed(start func(program.Program) (program.Instance, error), patience time.Duration, instructions float64) (uint32, error) {
	// It takes the fastest part of the run, since the start-up and a busy machine make others slower.
	const parts = 3
	// A shorter run is mostly the dynamic linker, which says little about the job.
	const shortest, longest, slowest, fastest = 200 * time.Millisecond, 3 * time.Second, 64, 32 << 10
	started, err := start(p)
	if err != nil {
		return 0, err
	}
	m := started.(*instance)
	defer m.Close()
	m.allow(p.stepLimit + longest)
	var speed float64
	var total time.Duration
	var memory gauge
	for part, left := 0, int64(instructions); part < parts && left > 0 && err == nil; {
		var weight int64
		var took time.Duration
		err = m.run(budget{
			work: min(int64(instructions/parts), left) + 1, calls: callsInTrialsPart,
			prepare: func(s *share) {
				if s.began, s.counts = s.OwnTime(), !s.image.HasMeters(); s.counts {
					s.translator = s.Translate(false)
				}
				s.Alarm = s.began + min(patience, longest)/parts
			},
			finish: func(s *share) error {
				weight, took = weight+s.spent, took+s.OwnTime()-s.began
				return nil
			},
		})
		// The job has run already, so to be out of time only ends the measurement.
		if failure, _ := errors.AsType[*jail.Failure](err); err != nil && !isCleanExit(err) && (failure == nil || !failure.OutOfTime) {
			return 0, m.explain(err)
		}
		speed, total = max(speed, float64(weight)/float64(took.Microseconds()+1)), total+took
		if left -= max(weight, 1); !memory.isFilling(m, took) {
			part++
		}
	}
	if total < shortest {
		speed = max(speed, usualSpeed)
	}
	if speed = min(max(speed, slowest), fastest); p.build.Pace.StateMiB >= LargeStateMiB {
		// Two trials on either side of a rounding would differ by many seconds in each step, so these are rounded half as coarsely.
		return uint32(math.Sqrt(float64(powerOfTwo(speed * speed)))), nil
	}
	return powerOfTwo(speed), nil
}

// powerOfTwo rounds what depends on the machine, so that the same trial mostly gives the same build.
func powerOfTwo(x float64) uint32 { return 1 << min(int(math.Round(math.Log2(x))), 31) }

// meter is an edit for [image.Load]. An experiment runs in one step, and needs no meters.
func (p Pace) meter(img *image.Image) error {
	if err := p.check(); err != nil || img.Experiment != "" {
		return err
	}
	return img.AddMeters(p.Meters)
}
