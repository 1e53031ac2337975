package promise

import (
	"context"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
)

// The promises, by their numbers.
const (
	NeverChanges = iota + 1 // what was confirmed or shown is durable
	NeverWrong              // no accepted result differs from a trusted replay
	NeverUnjust             // no blame without evidence
	OneOutcome              // every job ends, once
	FewRounds               // a dispute takes log2(steps) rounds, and a few
)

const (
	spareRounds     = 3
	violationsShown = 10
)

// A Violation is one broken promise.
type Violation struct {
	Promise int
	What    string
}

// Violations is the error of a record that breaks promises.
type Violations []Violation

func (vs Violations) Error() string {
	var lines []string
	for _, v := range vs[:min(len(vs), violationsShown)] {
		lines = append(lines, fmt.Sprintf("promise %d is broken: %s", v.Promise, v.What))
	}
	if more := len(vs) - len(lines); more > 0 {
		lines = append(lines, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(lines, "; ")
}

// Check returns [Violations] if the record breaks a promise. It expects what
// every drill arranges: that each pair has an honest worker unless both are of the
// record's colluders, and that no batch is cancelled or has a deadline.
func Check(ctx context.Context, r *Record) error {
	c := checker{confessions: r.Confessions, colluders: r.Colluders, judged: map[uint64]bool{}, issued: map[uint64]bool{}}
	c.checkpoints(r)
	for _, b := range r.Batches {
		c.batch, c.jobs = b, make(map[string]Job, len(b.Jobs))
		for _, job := range b.Jobs {
			c.jobs[job.Name] = job
		}
		c.looks()
		if !b.Confirmed && b.Last().Absent {
			continue
		}
		c.outcomes()
		c.verdicts()
		c.receipts()
		if err := c.outputs(ctx); err != nil {
			return err
		}
	}
	if len(c.violations) > 0 {
		return c.violations
	}
	return nil
}

type checker struct {
	confessions map[string][]cheat.Misdeed
	colluders   []string
	judged      map[uint64]bool // by attempt
	issued      map[uint64]bool // by verdict
	violations  Violations

	batch *Batch
	jobs  map[string]Job
}

func (c *checker) broken(promise int, format string, args ...any) {
	c.violations = append(c.violations, Violation{promise, "in " + c.batch.Name + ", " + fmt.Sprintf(format, args...)})
}

// looks requires each look to hold all that the one before it did. So whatever
// was ever shown is in the last, and the other checks need read no more.
func (c *checker) looks() {
	exists := c.batch.Confirmed
	var before Look
	for _, look := range c.batch.Looks {
		if look.Absent && exists {
			c.broken(NeverChanges, "the whole batch was gone at %d", look.AtMs)
			continue
		}
		exists = !look.Absent
		for _, r := range missing(before.Results, look.Results) {
			c.broken(NeverChanges, "the result %+v had changed or gone at %d", r, look.AtMs)
		}
		for _, v := range missing(before.Verdicts, look.Verdicts) {
			c.broken(NeverChanges, "the verdict %+v had changed or gone at %d", v, look.AtMs)
		}
		before = look
	}
}

func missing[Line comparable](before, after []Line) []Line {
	kept := make(map[Line]bool, len(after))
	for _, line := range after {
		kept[line] = true
	}
	return slices.DeleteFunc(slices.Clone(before), func(line Line) bool { return kept[line] })
}

func (c *checker) outcomes() {
	faults, lines := map[string]int{}, map[string]int{}
	for _, v := range c.batch.Last().Verdicts {
		if v.Kind != drift {
			faults[v.Job]++
		}
	}
	for _, r := range c.batch.Last().Results {
		lines[r.Job]++
		switch _, sent := c.jobs[r.Job]; {
		case !sent:
			c.broken(OneOutcome, "%s has an outcome, but was never submitted", r.Job)
		case r.Outcome == bothWrong && faults[r.Job] < 2:
			c.broken(OneOutcome, "%s is both-wrong, with %d fault verdicts", r.Job, faults[r.Job])
		case c.colludersAlone(r): // a false failure, which is as wrong as their outputs may be
		case r.Outcome != accepted && r.Outcome != bothWrong:
			c.broken(OneOutcome, "%s was given up as %s: %s", r.Job, r.Outcome, r.Reason)
		}
	}
	for _, job := range c.batch.Jobs {
		if lines[job.Name] != 1 {
			c.broken(OneOutcome, "%s has %d outcomes", job.Name, lines[job.Name])
		}
	}
}

// earns lists the misdeeds that can earn each kind of verdict.
var earns = map[string][]string{
	wrongStep: {"lie", "flip", "lazy", "fail", "early", "endless", "badproof", "mute"},
	retake:    {"flip", "early"},
	badProof:  {"badproof", "badoutput"},
	drift:     {"reorder"},
}

func (c *checker) verdicts() {
	for _, v := range c.batch.Last().Verdicts {
		if c.judged[v.Attempt] || c.issued[v.ID] {
			c.broken(NeverUnjust, "the verdict %+v repeats an attempt or an id", v)
		}
		c.judged[v.Attempt], c.issued[v.ID] = true, true

		// A restarted worker may run an attempt twice, and confess twice.
		if !slices.ContainsFunc(c.confessions[v.Worker], func(m cheat.Misdeed) bool {
			return m.Attempt == strconv.FormatUint(v.Attempt, 10) && slices.Contains(earns[v.Kind], m.Misdeed) &&
				(v.Kind != wrongStep && v.Kind != retake || m.Step == v.Step)
		}) {
			c.broken(NeverUnjust, "the verdict %+v fits no confession", v)
		}
		if proof := c.batch.Proofs[v.ID]; v.Kind != drift && proof != (Proof{Worker: v.Worker, Kind: v.Kind, Step: v.Step}) {
			c.broken(NeverUnjust, "the evidence for the verdict %+v shows %+v", v, proof)
		}
		if limit := bits.Len64(c.jobs[v.Job].Steps) + spareRounds; int(v.Rounds) > limit {
			c.broken(FewRounds, "the verdict %+v took over %d rounds", v, limit)
		}
	}
}

func (c *checker) outputs(ctx context.Context) error {
	results := c.batch.Last().Results
	replays := make([]string, len(results))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, r := range results {
		if job, sent := c.jobs[r.Job]; sent && r.Outcome == accepted {
			group.Go(func() error {
				var err error
				replays[i], err = job.trueDigest(ctx)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, r := range results {
		owners, anyHonest := strings.Split(r.Owners, ","), !c.colludersAlone(r)
		// Colluders' output may have an alarm, and then the client does not download it.
		download, downloaded := c.batch.Downloads[r.Job]
		switch {
		case replays[i] == "":
		case anyHonest && r.SHA256 != replays[i]:
			c.broken(NeverWrong, "%s was accepted as %s, but a replay gives %s", r.Job, r.SHA256, replays[i])
		case (anyHonest || downloaded) && download != r.SHA256:
			c.broken(NeverWrong, "the download of %s is missing, or is not the output that was accepted", r.Job)
		case len(slices.Compact(slices.Sorted(slices.Values(owners)))) < 2:
			c.broken(NeverWrong, "%s was accepted on the word of %q alone", r.Job, r.Owners)
		}
	}
	return nil
}

// Replay runs the bare model, and returns its output.
func (job Job) Replay(ctx context.Context) ([]byte, error) {
	m, err := ocean.Program{}.Start(program.Job{Input: []byte(job.Input)})
	if err != nil {
		return nil, err
	}
	defer m.Close()
	for range job.Steps {
		if err := m.Step(); err != nil {
			return nil, err
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	return slices.Clone(m.Memory()), nil
}

// IsOutputOf reports whether a result names the output that the bare model gives for job.
func (r Result) IsOutputOf(ctx context.Context, job Job) (bool, error) {
	want, err := job.trueDigest(ctx)
	return r.SHA256 == want, err
}

func (job Job) trueDigest(ctx context.Context) (string, error) {
	if job.Executable != nil {
		return job.Executable.Bare, nil
	}
	output, err := job.Replay(ctx)
	return digest(output), err
}

// colludersAlone reports whether a job ended on the word of colluders and nobody else.
func (c *checker) colludersAlone(r Result) bool {
	return !slices.ContainsFunc(strings.Split(r.Owners, ","), func(owner string) bool { return !slices.Contains(c.colluders, owner) })
}
