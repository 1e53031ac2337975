package whole

import (
	"errors"
	"math"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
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
	windows, err := p.profile(start, patience, t)
	if err != nil {
		return nil, err
	}
	b := *p.build
	t.Pace.Meters = fit(p.image, windows)
	b.Pace = t.Pace
	metered, err := Load(&b, p.image.MemoryBytes, p.stepLimit)
	if err != nil {
		return nil, err
	}
	defer metered.jail.Close()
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

func (p *Program) profile(start func(program.Program) (program.Instance, error), patience time.Duration, t *Trial) (windows []window, err error) {
	// The first windows are short, so that even a trial of a few turns has some that its main loop fills.
	// Each later one is a share of all before it, so a trial of any length has about a thousand.
	const shortWindows, share, mostEntries = 512, 32, 1 << 22
	started, err := start(p)
	if err != nil {
		return nil, err
	}
	m := started.(*instance)
	defer m.Close()
	translator, began := m.lane.running.Translate(true), m.lane.running.OwnTime()
	var total int64
	var zeros float64 // the sum of each window's, times its instructions
	for entries := 0; !t.Exited && m.lane.running.OwnTime()-began < patience && entries < mostEntries; {
		allowed := int64(leastInstructions)
		if len(windows) >= shortWindows {
			allowed = max(allowed, total/share)
		}
		translator.Allow(allowed)
		m.lane.running.Allow(p.stepLimit + patience)
		_, err := m.lane.runMetered(unlimited, unlimited)
		if err == nil {
			err = m.settleUnlessEndless(uint64(len(windows)))
		}
		if t.Exited = isCleanExit(err); err != nil && !t.Exited {
			return nil, m.explain(err)
		}
		taken := max(allowed-translator.Left(), 1)
		w := window{instructions: float64(taken), stateBytes: m.lane.running.stateBytes()}
		for addr, runs := range translator.Tallies() {
			w.runs = append(w.runs, blockRuns{addr, runs})
		}
		windows, total, entries = append(windows, w), total+taken, entries+len(w.runs)
		t.MemoryBytes = max(t.MemoryBytes, w.stateBytes)
		zeros += w.instructions * max(0, float64(m.lane.running.touchedBytes())-float64(w.stateBytes))
	}
	if mean := zeros / float64(total); mean > bytesPerStep {
		t.Pace.ZeroBytes = powerOfTwo(mean)
	}
	t.Limit, t.Observed = m.lane.running.enoughMemory(), m.observed()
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
	m.lane.running.Allow(p.stepLimit + longest)
	var speed float64
	began := m.lane.running.OwnTime()
	for part := 0; part < parts && err == nil; part++ {
		from, weight := m.lane.running.OwnTime(), int64(instructions/parts)+1
		m.lane.running.Alarm = from + min(patience, longest)/parts
		if _, err = m.lane.runMetered(weight, unlimited); err != nil && !isCleanExit(err) {
			return 0, m.explain(err)
		}
		speed = max(speed, float64(weight-m.lane.running.counter())/float64((m.lane.running.OwnTime()-from).Microseconds()+1))
	}
	if m.lane.running.OwnTime()-began < shortest {
		speed = max(speed, usualSpeed)
	}
	return powerOfTwo(min(max(speed, slowest), fastest)), nil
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
