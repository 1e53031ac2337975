package whole

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file runs a trial in translation, to see which code runs how often.
//
// To copy a block takes far longer than to run it once. So a program that loads or compiles much code may still be starting when
// the trial's patience ends, and meters that were fitted to that would end no step of its model. Such a trial goes on at full
// speed, and only takes samples, until it has stopped meeting new code. See journal/meters-in-generated-code.md.

const (
	// callsInTrialsPart take about a second. A script spends its time on calls, so a part of its trial would otherwise pass the limit on a step.
	callsInTrialsPart = 50 * callsPerStep

	// Each block that runs for the first time takes this much off a survey's calm.
	calmPerBlock = time.Millisecond
	// A survey needs this part of its patience as calm, and may take this many times its patience to get that.
	calmParts, mostPatiences = 5, 12
	// While it has none, it takes turns between a sample and a skip at full speed.
	sampleTime, skipTime, firstInSample = 50 * time.Millisecond, 300 * time.Millisecond, 1 << 20
	// A start-up runs about this many instructions in a microsecond, and a model may run this many times as fast.
	startUpSpeed, modelIsFaster = 2000, 4
)

// A profile is what the processes of one executable have run, in each window in which any has.
type profile struct {
	image   *image.Image
	windows []window
	// blocks has each that has run, with its page if that is generated code which could have a meter.
	blocks map[uint64][]byte
	// These are indices: of the first window of the present sample, and of the first since the last skip.
	sample, steady int
	// writes counts the small ones, by the address after their call.
	writes map[uint64]int
}

// A survey has the profiles of a job, by path, and the windows of the whole job, without their runs.
type survey struct {
	*instance
	profiles map[string]*profile
	windows  []window
	entries  int
	// calm is about how long it has been in code that it knew, and startUp is more than full speed takes to get past the new code.
	calm, startUp time.Duration
}

// survey fills in all that a trial says, apart from its meters and their speed.
func (p *Program) survey(start func(program.Program) (program.Instance, error), patience time.Duration, t *Trial) (*survey, error) {
	// The first windows are short, so that even a trial of a few turns has some that its main loop fills.
	// Each later one is a share of all before it, so a trial of any length has about a thousand.
	const shortWindows, parts, mostEntries = 512, 32, 1 << 22
	started, err := start(p)
	if err != nil {
		return nil, err
	}
	s := &survey{instance: started.(*instance), profiles: map[string]*profile{}}
	defer s.Close()
	var took, sampled time.Duration
	var memory gauge
	var total, inSample int64
	var zeros float64 // the sum of each window's, times its instructions
	for !t.Exited && s.entries < mostEntries && (took < patience || s.calm < patience/calmParts && took/mostPatiences < patience) {
		isLate, allowed := took >= patience, int64(leastInstructions)
		if len(s.windows) >= shortWindows {
			allowed = max(allowed, total/parts)
		}
		if isLate {
			allowed = max(firstInSample, min(allowed, inSample))
		}
		s.allow(p.stepLimit + patience)
		taken, spent, err := s.watch(allowed)
		s.calm = min(max(s.calm+spent, 0), 2*patience/calmParts)
		if !memory.isFilling(s.instance, spent) {
			took += spent
		}
		if !isLate && s.calm == 0 {
			s.startUp = took / 2 // full speed gets through new code in far less
		}
		w := window{instructions: float64(taken), stateBytes: s.lane.running.stateBytes()}
		s.windows, total = append(s.windows, w), total+taken
		t.MemoryBytes = max(t.MemoryBytes, w.stateBytes)
		zeros += w.instructions * max(0, float64(s.lane.running.touchedBytes())-float64(w.stateBytes))

		if inSample += taken; !isLate || s.calm > 0 {
			s.endSample(1)
			sampled = 0
		} else if sampled += spent; sampled >= sampleTime && err == nil {
			spent, err = s.skip(inSample)
			took, s.startUp, inSample, sampled = took+spent, took+spent, 0, 0
		}
		if s.entries >= mostEntries && s.calm < patience/calmParts {
			s.compact()
		}
		if t.Exited = isCleanExit(err); isLate && isProgramsEnd(err) {
			break
		} else if err != nil && !t.Exited {
			return nil, s.explain(err)
		}
	}
	if s.weighStartUp(); t.Exited && took < patience {
		s.startUp = 0 // it may be all start-up
	}
	t.noteMemory(zeros / float64(total))
	t.Limit, t.Observed, t.hasDeadline = s.enoughMemory(), s.observed(), s.kernel.Observed().HasDeadline
	return s, nil
}

// noteMemory takes the mean size of the memory that was in use and zero.
func (t *Trial) noteMemory(zeroBytes float64) {
	if zeroBytes > bytesPerStep {
		t.Pace.ZeroBytes = powerOfTwo(zeroBytes)
	}
	if t.MemoryBytes > 2*bytesPerStep {
		const precision = 4 // a few pages more must seldom make another build
		unit := uint64(powerOfTwo(float64(t.MemoryBytes>>20) / precision))
		t.Pace.StateMiB = (t.MemoryBytes>>20 + unit/2) / unit * unit
	}
}

// watch runs one window in translation. It returns the instructions of the lane that has run most, and the time of all.
func (s *survey) watch(allowed int64) (taken int64, took time.Duration, err error) {
	isOpen := map[string]bool{} // whether an executable has a window for this one
	err = s.run(budget{
		work: allowed, calls: callsInTrialsPart, afterCall: s.countWrite,
		prepare: func(p *share) { p.translator, p.counts, p.began = p.Translate(true), true, p.OwnTime() },
		finish: func(p *share) error {
			seen := s.profileOf(p.image)
			if !isOpen[p.image.Path] {
				seen.windows, isOpen[p.image.Path] = append(seen.windows, window{}), true
			}
			s.tally(p, seen)
			p.lane.ran += uint64(max(p.spent, 1))
			p.lane.known, taken, took = p.lane.ran, max(taken, int64(p.lane.ran)), took+p.OwnTime()-p.began
			return nil
		},
	})
	if err == nil && s.lane.kernel.MayBeInterrupted() { // or a loop that waits for another process would be all that the trial sees
		err = s.passWork()
	}
	if err == nil {
		err = s.settleUnlessEndless(uint64(len(s.windows)))
	}
	return taken, took, err
}

func (s *survey) profileOf(img *image.Image) *profile {
	if s.profiles[img.Path] == nil {
		s.profiles[img.Path] = &profile{image: img, blocks: map[uint64][]byte{}, writes: map[uint64]int{}}
	}
	return s.profiles[img.Path]
}

// countWrite follows each call.
func (s *survey) countWrite() {
	if p := s.lane.running; !s.kernel.HasRanks() && p.Regs.Orig_rax == image.WriteCall && p.Regs.Rdx <= image.MaxBufferedBytes {
		s.profileOf(p.image).writes[p.Regs.Rip]++
	}
}

// writers returns the places at which it is worth buffering writes.
func (seen *profile) writers() (addrs []uint64) {
	const manyWrites, callBytes = 100, 2
	for after, writes := range seen.writes {
		if addr, ok := seen.image.WriterBefore(after-callBytes, seen.blocks); ok && writes >= manyWrites {
			addrs = append(addrs, addr)
		}
	}
	slices.Sort(addrs)
	return addrs[:min(len(addrs), image.MaxWriters)]
}

// tally adds what a process has run to the last window of its executable.
func (s *survey) tally(p *share, seen *profile) {
	w := &seen.windows[len(seen.windows)-1]
	w.instructions += float64(max(p.spent, 1))
	for block, runs := range p.translator.Tallies() {
		w.runs, s.entries = append(w.runs, blockRuns{block.Addr, runs}), s.entries+1
		if _, isKnown := seen.blocks[block.Addr]; !isKnown {
			s.calm -= calmPerBlock
		}
		if seen.blocks[block.Addr] = nil; block.Page != nil && s.kernel.MayMeter(p.process, block.Addr) {
			seen.blocks[block.Addr] = block.Page
		}
	}
}

// skip runs at full speed for a while, and lets the sample before it, which had this many instructions, stand for that time too.
func (s *survey) skip(sampled int64) (took time.Duration, err error) {
	s.allow(skipTime)
	err = s.run(budget{
		work: unlimited, calls: unlimited,
		prepare: func(p *share) {
			p.translator, p.began = p.Translate(true), p.OwnTime() // so that the copies of a detour have tallies too
			p.StopTranslating()
		},
		finish: func(p *share) error {
			for range p.translator.Tallies() { // which clears them
			}
			took += p.OwnTime() - p.began
			return nil
		},
	})
	skipped := float64(took.Microseconds()) * startUpSpeed
	s.endSample(1 + uint64(skipped/float64(sampled+1)))
	for _, seen := range s.profiles {
		seen.steady = len(seen.windows)
	}
	if s.windows[len(s.windows)-1].instructions += skipped; isOutOfTime(err) {
		err = nil
	}
	return max(took, skipTime/2), err
}

// compact makes room in a survey whose start-up has filled it. Each window loses the blocks that it has seldom run.
func (s *survey) compact() {
	const mostInWindow = 1 << 13
	s.endSample(1)
	s.entries = 0
	for _, seen := range s.profiles {
		seen.windows = joinShort(seen.windows)
		for i, w := range seen.windows {
			sums := map[uint64]uint64{}
			for _, b := range w.runs {
				sums[b.addr] += b.runs
			}
			runs := make([]blockRuns, 0, len(sums))
			for addr, sum := range sums {
				runs = append(runs, blockRuns{addr, sum})
			}
			slices.SortFunc(runs, func(a, b blockRuns) int { return cmp.Or(cmp.Compare(b.runs, a.runs), cmp.Compare(a.addr, b.addr)) })
			seen.windows[i].runs = slices.Clone(runs[:min(len(runs), mostInWindow)])
			s.entries += len(seen.windows[i].runs)
		}
		seen.sample, seen.steady = len(seen.windows), len(seen.windows)
	}
}

// weighStartUp does nothing unless the survey has skipped. A job spends most of its time in what came after the last skip, so
// that counts for half. And the speed is measured there, so what came before needs more weight, or its steps would be too long.
func (s *survey) weighStartUp() {
	for _, seen := range s.profiles {
		before, after := seen.windows[:seen.steady], seen.windows[seen.steady:]
		for i := range before {
			before[i].surplus = (modelIsFaster - 1) * before[i].instructions
		}
		times := 1 + uint64(instructionsIn(before)/(instructionsIn(after)+1))
		for i := range after {
			after[i].repeat(times)
		}
	}
}

func (w *window) repeat(times uint64) {
	w.instructions *= float64(times)
	for i := range w.runs {
		w.runs[i].runs *= times
	}
}

// endSample counts its windows this many times.
func (s *survey) endSample(times uint64) {
	for _, seen := range s.profiles {
		for ; seen.sample < len(seen.windows); seen.sample++ {
			seen.windows[seen.sample].repeat(times)
		}
	}
}
