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
	t := &Trial{Pace: Pace{Step: p.build.Pace.Step, Writers: map[string][]uint64{}}}
	s, err := p.survey(start, patience, t)
	if err != nil {
		return nil, err
	}
	profiles, windows := s.profiles, s.windows
	b := *p.build
	for path, seen := range profiles {
		if writers := seen.writers(); len(writers) > 0 {
			t.Pace.Writers[path] = writers
		}
		// What a tool has done briefly says little of what it will do after the trial's end, and a step that no meter ends is taken again.
		// Under a deadline it says as little of other members, and a run that ends within one step would not count against that.
		const fewInstructions = 1 << 27
		switch {
		case len(profiles) > 1 && (!t.Exited || t.hasDeadline) && instructionsIn(seen.windows) < fewInstructions:
		case path == p.image.Path:
			t.Pace.Meters = fit(seen)
		case t.Pace.Others == nil:
			t.Pace.Others = map[string][]image.Meter{}
			fallthrough
		default:
			t.Pace.Others[path] = fit(seen)
		}
	}
	b.Pace, b.Sweeps = t.Pace, p.others.sweeps
	metered, err := Load(&b, p.image.MemoryBytes, p.stepLimit)
	if err != nil {
		return nil, err
	}
	defer metered.jail.Close()
	defer metered.others.close()
	if t.Pace.Speed, err = metered.speed(start, patience, s.startUp, instructionsIn(windows)); err != nil {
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

func isOutOfTime(err error) bool {
	failure, ok := errors.AsType[*jail.Failure](err)
	return ok && failure.OutOfTime
}

// isProgramsEnd is true of any exit or failure. A run that goes beyond the trial's patience may meet one for want of a file.
func isProgramsEnd(err error) bool {
	_, exited := errors.AsType[*kernel.Exit](err)
	_, failed := errors.AsType[*jail.Failure](err)
	return exited || failed
}

// speed returns the weight that the meters take in a microsecond, once the start-up is over.
func (p *Program) speed(start func(program.Program) (program.Instance, error), patience, startUp time.Duration, instructions float64) (uint32, error) {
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
	m.allow(p.stepLimit + startUp + longest)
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
		if err != nil && !isCleanExit(err) && !isOutOfTime(err) && (startUp == 0 || !isProgramsEnd(err)) {
			return 0, m.explain(err)
		}
		latest, isFilling := float64(weight)/float64(took.Microseconds()+1), memory.isFilling(m, took)
		if total += took; total-took < startUp && err == nil {
			speed = latest
			continue
		}
		if speed, left = max(speed, latest), left-max(weight, 1); !isFilling {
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
	return cmp.Or(img.AddMeters(p.Meters), img.BufferWrites(p.Writers[img.Path]))
}
