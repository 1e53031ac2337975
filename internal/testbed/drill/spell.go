package drill

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/twinstep/twinstep/client"
)

const (
	// The runs of the drills that look for stalls have this many steps, of the smallest state.
	stallSteps, stallSide = 16, 4
	// They type `status` this often, and wait so long for its answer.
	statusGap, statusPatience = time.Second, 20 * time.Second
)

// A spell is how the nodes fared for a while, as someone who keeps typing `status` sees it.
type spell struct {
	took       time.Duration
	cores      float64 // of all nodes that answered at both ends
	busiest    float64 // of those
	silent     int     // the other nodes
	elections  uint64
	answers    []time.Duration // sorted
	unanswered int
}

// observe watches the cluster until over is closed. It takes turns to ask about one batch, and about all.
func (r *rehearsal) observe(ctx context.Context, batch string, over <-chan time.Time) (s spell, _ error) {
	began, before := time.Now(), r.client.Nodes(ctx)
	for turn, ended := 0, false; !ended; turn++ {
		asked := time.Now()
		if r.status(ctx, []string{batch}[turn%2:]...) == nil {
			s.answers = append(s.answers, time.Since(asked))
		} else {
			s.unanswered++
		}
		select {
		case <-ctx.Done():
			return s, ctx.Err()
		case <-over:
			ended = true
		case <-time.After(statusGap):
		}
	}
	slices.Sort(s.answers)
	after := r.client.Nodes(ctx)
	s.took, s.elections = time.Since(began), latestTerm(after)-min(latestTerm(before), latestTerm(after))
	for i, n := range after {
		if was := before[i].Status; was == nil || n.Status == nil || n.Status.CpuMs < was.CpuMs {
			s.silent++
		} else {
			cores := float64(n.Status.CpuMs-was.CpuMs) / float64(s.took.Milliseconds())
			s.cores, s.busiest = s.cores+cores, max(s.busiest, cores)
		}
	}
	return s, ctx.Err()
}

// status runs the command itself, so that it makes whatever calls the command makes.
func (r *rehearsal) status(ctx context.Context, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	command := exec.CommandContext(ctx, r.Binary, append([]string{"status"}, args...)...)
	command.Env = append(os.Environ(), "TWINSTEP_TOKEN="+r.Token)
	return command.Run()
}

func latestTerm(nodes []client.Node) (term uint64) {
	for _, n := range nodes {
		term = max(term, n.Status.GetTerm())
	}
	return term
}

func (s spell) String() string {
	text := fmt.Sprintf("in %.0f s the nodes used %.2f cores (the busiest %.2f), and held %d elections", s.took.Seconds(), s.cores, s.busiest, s.elections)
	if s.silent > 0 {
		text += fmt.Sprintf(" (%d did not say)", s.silent)
	}
	if n := len(s.answers); n > 0 {
		text += fmt.Sprintf("; `status` took %d ms, and at most %d ms", s.answers[n/2].Milliseconds(), s.answers[n-1].Milliseconds())
	}
	if s.unanswered > 0 {
		text += fmt.Sprintf("; `status` failed or had no answer within %v, %d times of %d", statusPatience, s.unanswered, s.unanswered+len(s.answers))
	}
	return text
}
