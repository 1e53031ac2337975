package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// An Account says where a night's time went.
type Account struct {
	*Night
	spent       map[uint64]time.Duration // on each attempt that is not a cheat's, at speed 1
	stories     map[ledger.JobID]*story
	examples    map[string]string // the latest story for each cause of a replay
	lastOfBatch map[uint32]string // the story of its latest job to close, for all but the first batch
	closed      []ledger.JobID    // the latest, whose stories are kept
	moments     []moment
}

// A moment is what the fleet was doing. Slots are counted times their speed.
type moment struct {
	at                               time.Duration
	online, busy                     float64
	trustedBusy, openJobs, downloads int
}

// A story is what has changed in a job, and when.
type story struct {
	state   []string
	changes strings.Builder
}

const storiesKept = 12

// KeepAccount begins an account. It changes nothing in the night.
func (n *Night) KeepAccount(every time.Duration) *Account {
	a := &Account{Night: n, spent: map[uint64]time.Duration{}, stories: map[ledger.JobID]*story{}, examples: map[string]string{}, lastOfBatch: map[uint32]string{}}
	n.meter.account = a
	n.Every(every, func() {
		m := moment{at: n.now, openJobs: len(n.Ledger().OpenJobs())}
		for _, b := range n.batches {
			m.downloads += b.downloads
		}
		for _, w := range n.named {
			if w.home != nil || w.trusted {
				m.trustedBusy += len(w.runs)
			} else if w.up && !w.cheats() {
				m.online += float64(w.Slots) * w.Speed
				for _, r := range w.runs {
					m.busy += float64(resources.Slots(r.Task.Spec, w.Slots)) * w.Speed
				}
			}
		}
		a.moments = append(a.moments, m)
	})
	return a
}

func (a *Account) notice(changes ledger.Changes) {
	if a == nil {
		return
	}
	for _, job := range changes.Jobs {
		id := ledger.IDOf(job)
		s := cmp.Or(a.stories[id], &story{})
		_, text, _ := strings.Cut(ledgertest.Describe(job), "[")
		state := strings.Split(strings.Replace(text, "]", ", ", 1), ", ")
		if news := slices.DeleteFunc(slices.Clone(state), func(part string) bool { return part == "" || slices.Contains(s.state, part) }); len(news) > 0 {
			fmt.Fprintf(&s.changes, "%12v %s\n", a.now.Round(time.Second/10), strings.Join(news, ", "))
		}
		s.state, a.stories[id] = state, s
		if a.closed = slices.DeleteFunc(a.closed, func(other ledger.JobID) bool { return other == id }); a.Ledger().Job(id) == nil {
			a.closed = append(a.closed, id)
			if len(a.batches) <= storiesKept && id.Batch != a.batches[0].id {
				a.lastOfBatch[id.Batch] = a.tell(job)
			}
			if i := slices.IndexFunc(job.Attempts, game.Trusted); i >= 0 {
				a.examples[a.useOf(job, job.Attempts[i])] = a.tell(job)
			}
		}
		if len(a.closed) > storiesKept {
			delete(a.stories, a.closed[0])
			a.closed = a.closed[1:]
		}
	}
}

// String lists the work by its purpose, the idle time by when it was, and the stories of the last jobs.
func (a *Account) String() string {
	var out strings.Builder
	var ideal float64
	work, runs := map[string]time.Duration{}, map[string]int{}
	for _, b := range a.batches {
		ideal += 2 * float64(b.work)
		for _, job := range ledger.ReadJobs(a.Store, ledger.ReadBatchByID(a.Store, b.id), nil) {
			for _, attempt := range job.Attempts {
				use := a.useOf(job, attempt)
				work[use], runs[use] = work[use]+a.spent[attempt.Id], runs[use]+1
			}
		}
	}
	out.WriteString("work, as a share of two bare runs of each job:\n")
	for _, use := range slices.Sorted(maps.Keys(work)) {
		fmt.Fprintf(&out, "%8.2f%% %7d  %s\n", 100*float64(work[use])/ideal, runs[use], use)
	}
	a.tellIdle(&out, ideal)
	for _, use := range slices.Sorted(maps.Keys(a.examples)) {
		fmt.Fprintf(&out, "an example of %s\n%s", use, a.examples[use])
	}
	for _, b := range a.batches {
		if story := a.lastOfBatch[b.id]; story != "" {
			fmt.Fprintf(&out, "batch %s took %v, and its last job was:\n%s", b.Name, a.Took(b.Name).Round(time.Second/10), story)
		}
	}
	out.WriteString("the last jobs:\n")
	last := append(slices.Clone(a.closed), a.Ledger().OpenJobs()...)
	for _, id := range last[max(0, len(last)-storiesKept):] {
		out.WriteString(a.tell(ledger.ReadJob(a.Store, id)))
	}
	return out.String()
}

func (a *Account) tell(job *ledgerpb.Job) string {
	run := time.Duration(float64(a.RunTime(job.Spec)) / meanSpeed).Round(time.Second)
	text := fmt.Sprintf("job %d takes %v on %d cores of the mean speed; its workers' speeds are", job.Index, run, resources.Cores(job.Spec))
	for _, attempt := range job.Attempts {
		text += fmt.Sprintf(" %.2f", a.worker(attempt.Worker).Speed/meanSpeed)
	}
	return text + "\n" + a.stories[ledger.IDOf(job)].changes.String()
}

// tellIdle has shorter periods toward the end of the night.
func (a *Account) tellIdle(out *strings.Builder, ideal float64) {
	out.WriteString("       until  idle then  idle so far, as the same share  busy trusted slots  open jobs  downloads\n")
	var idle float64
	var from time.Duration
	next := len(a.moments) / 50
	for i, m := range a.moments {
		if idle, from = idle+(m.online-m.busy)*float64(m.at-from), m.at; i == next {
			fmt.Fprintf(out, "%12v %9.1f%% %11.2f%% %38d %10d %10d\n", m.at, 100-100*m.busy/m.online, 100*idle/ideal, m.trustedBusy, m.openJobs, m.downloads)
			next += max(1, min(i, (len(a.moments)-i)/5), len(a.moments)/150)
		}
	}
}

// useOf says what came of an attempt or, if it is a trusted one, what caused it.
func (a *Account) useOf(job *ledgerpb.Job, attempt *ledgerpb.Attempt) string {
	kindOf := func(owner string) string { return strings.TrimRight(owner, "-0123456789") }
	switch {
	case attempt.Finishes != 0:
		return "trusted: finish for " + kindOf(game.WithID(job.Attempts, attempt.Finishes).Owner)
	case attempt.Span != nil:
		return "fleet: spans"
	case game.Trusted(attempt):
		var causes []string
		for _, b := range job.Attempts {
			hasHeir := slices.ContainsFunc(job.Attempts, func(c *ledgerpb.Attempt) bool { return c.Id > b.Id && game.SameMember(b, c) })
			if b.Id < attempt.Id && game.Refuted(b) {
				causes = append(causes, "refuted "+kindOf(b.Owner))
			} else if b.Id < attempt.Id && (b.Late || !game.Committed(b)) && !hasHeir {
				causes = append(causes, "lost "+kindOf(b.Owner))
			}
		}
		for _, d := range job.Draws {
			if d.Lapsed && d.Bounded {
				causes = append(causes, "lapsed "+kindOf(d.Party))
			}
		}
		slices.Sort(causes)
		return "trusted: replay for " + cmp.Or(strings.Join(causes, ", "), "another reason")
	case a.worker(attempt.Worker).cheats():
		return "hostile: " + kindOf(attempt.Owner)
	case game.Refuted(attempt):
		return "fleet: refuted"
	case !game.Committed(attempt) || attempt.FinishedBy != 0:
		return "fleet: unfinished by " + kindOf(attempt.Owner)
	case attempt.EndedMs > job.Result.GetEndedMs():
		return "fleet: recalls"
	}
	return "fleet: roots"
}
