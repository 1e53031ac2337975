package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// ShortOfWeight counts the batches that wait because too little of the weight is online for a draw. Of many, it looks only at a few.
func (s Status) ShortOfWeight() (batches int) {
	queues := s.Line.Front
	if s.Line.Many {
		queues = slices.Concat(s.Line.Undrawn, slices.DeleteFunc(slices.Clone(queues), func(q *estimate.Queue) bool { return q.InUndrawn }))
		queues = queues[:min(len(queues), waitsPerQuestion)]
	}
	for _, q := range queues {
		next := s.nextJobs(q)
		if len(next) > 0 && s.Now >= patience.RollCall && !slices.ContainsFunc(next, func(job *estimate.Job) bool {
			able, _ := s.ableParties(job)
			return len(able) == 0 || s.missingWeight(q, job, able) == ""
		}) {
			batches++
		}
	}
	return batches
}

// commonObstacle says what leaves all of the jobs without a worker, or without enough weight
// for a draw. It returns "" if one of them can have its runs.
func (s Status) commonObstacle(q *estimate.Queue, jobs []*estimate.Job) (reason string) {
	for _, job := range jobs {
		able, unable := s.ableParties(job)
		if reason = cmp.Or(unable, s.missingWeight(q, job, able)); reason == "" {
			break
		}
	}
	return reason
}

// ableParties puts the fleet through each test that a grant must pass. If that leaves
// too few parties for any job, it also names the test.
func (s Status) ableParties(job *estimate.Job) (map[string]bool, string) {
	var working, starts, awake bool
	var best fit.Fit
	first := len(job.Attempts) == 0
	online, small, able := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, w := range s.Workers {
		if !w.Present || w.Trusted {
			continue
		}
		if online[w.PartyName] = true; !s.Working(w) {
			continue
		}
		f := w.Fit(w.Capacity, job.Spec, job.Queue.Batch.Shared)
		if working, best = true, max(best, f); f == fit.LacksMemory || f == fit.LacksDisk {
			small[w.PartyName] = true
		} else if f >= fit.Checks && (s.HasTimeFor(w, job) || !s.Timing(job).Known()) {
			able[w.PartyName], starts = true, starts || f == fit.Starts && w.Party.MayStart
		}
	}
	mayStart := false
	for party := range able {
		delete(small, party)
		mayStart = mayStart || s.Party(party).MayStart
	}
	if awake = first; !first {
		s.Ledger.Ask(func(rules *view.Rules) {
			for party := range able {
				awake = awake || !rules.Rests(&job.Job, party)
			}
		})
	}
	s.Looks += len(s.Workers)
	switch {
	case len(online) == 0:
		return able, nobodyOnline
	case !working:
		return able, "every worker that is online is draining or kept from work"
	case best == fit.LacksBuild:
		return able, "no worker may run a build of its program, which is for " + strings.Join(job.Spec.Bundle.GetPlatforms(), ", ")
	case best < fit.Unadmitted, first && best == fit.Checks:
		return able, "no worker has room for " + s.describeNeeds(job)
	case best < fit.Checks:
		return able, "no worker with room for it has passed the admission test for its program"
	case len(able) == 0:
		return able, "no worker that may run it has enough of its --time-limit left for one run"
	case first && mayStart && !starts:
		return able, "no worker that may make a first run has room for " + s.describeNeeds(job)
	case !awake:
		return able, "the parties that could run it keep giving it back, or giving a result that the referee has refuted, so it waits for other machines, and tries them again now and then"
	case len(online) == 1 && !job.Ended:
		return able, onePartyOnline
	case len(able) == 1 && !job.Ended && len(small) > 0:
		return able, onePartyAble + ", and another lacks room for " + s.describeNeeds(job)
	case len(able) == 1 && !job.Ended:
		return able, onePartyAble
	}
	return able, ""
}

// describeNeeds blames a step function's steps if they take most of its disk, since a small model gives no other sign of that.
func (s Status) describeNeeds(job *estimate.Job) string {
	least := s.ToJoin(job, resources.Smallest)
	needs := fmt.Sprintf("a job that needs %s of memory and %s of disk", humanize.Bytes(least.MemoryBytes()), humanize.Bytes(least.DiskBytes))
	const worthNaming = 10 << 20
	if resources.MostlyForSums(job.Spec) > worthNaming {
		needs += fmt.Sprintf(", mostly for its %s steps; give workers a larger --disk, or submit it with --leg", humanize.Comma(int64(job.Spec.Steps)))
	}
	return needs
}

// missingWeight says why no draw can be held for a job, and what the operator can do
// about that. It returns "" if one can be held.
func (s Status) missingWeight(q *estimate.Queue, job *estimate.Job, able map[string]bool) string {
	var firsts []string // the parties whose roots the draw might be for
	for _, id := range job.Checkable {
		firsts = append(firsts, job.Attempt(id).Party)
	}
	if job.Recalled {
		firsts = []string{""}
	} else if q.Batch.BothAtOnce {
		return ""
	} else if parties := slices.DeleteFunc(slices.Clone(s.Roll), func(p *estimate.Party) bool { return !able[p.Name] || p.Invited }); len(firsts) == 0 && len(parties) > 0 {
		// The smaller the party that goes first, the more weight is left to check it.
		smallest := slices.MinFunc(parties, func(a, b *estimate.Party) int { return cmp.Compare(a.Weight, b.Weight) })
		firsts = []string{smallest.Name, parties[len(parties)-1].Name}
	}
	reason := "only volunteers are online, and they may not check each other"
	for _, p := range s.Roll {
		if able[p.Name] && p.Weight == 0 {
			reason = fmt.Sprintf("too few parties can check its jobs: %s is online, but has been withdrawn from the draws. "+
				"If it is to be trusted with them, run `%s`", p.Name, s.commandToDeclare(p, 1))
		}
	}
	for _, first := range firsts {
		var total, ready, most uint64
		var missing *estimate.Party
		s.Ledger.Ask(func(rules *view.Rules) {
			for name, weight := range rules.Weights(&job.Job, first) {
				if total += weight; able[name] {
					ready += weight
				} else if weight > most {
					most, missing = weight, s.Party(name)
				}
			}
		})
		needed := draw.Needed(total, q.Batch.DrawShare)
		if ready >= needed {
			return ""
		}
		if missing != nil {
			reason = fmt.Sprintf("too few parties can check its jobs: a draw needs %d of their %d declared slots, and only %d are online and fit to run it. "+
				"The largest that is missing is %s, with %d. %s run `%s`. Until then, the coordinators make the missing checks themselves, which is slow", needed, total, ready, missing.Name, most, s.cureFor(missing), s.commandToDeclare(missing, 0))
		}
	}
	return reason
}

// cureFor begins the advice about a party that is missing from the draws. It keeps its weight while any of its machines may be
// sound, since the colluders' share would otherwise grow with each flipped bit.
func (s Status) cureFor(p *estimate.Party) string {
	var barred bool
	s.Ledger.Ask(func(rules *view.Rules) { barred = rules.HasBarredWorker(p.Name) })
	switch {
	case len(p.Workers) > 0:
		return "Its workers are online, but too small for the job or not admitted for its program. If that will stay so,"
	case barred:
		return "Its machines are barred or away, as `twinstep workers` shows. If no sound one will come,"
	}
	return "Start its workers or, if it has left,"
}

func (s Status) commandToDeclare(p *estimate.Party, slots int) string {
	if p.Invited {
		return fmt.Sprintf("twinstep owner invite %s --slots %d", p.Name, slots)
	}
	name := "OWNER"
	if o := s.Owners[p.Name]; o != nil && o.Party == p.Name {
		name = o.Name
	}
	return fmt.Sprintf("twinstep owner add %s --slots %d", name, slots)
}

// undersized says which owner's size to declare next, if much of the work is done by owners that
// count for far too little. It goes by confirmed work, and leaves the number to the operator. If
// it went by the slots that are offered, it would ask for the most weight for the boldest liar.
func (s Status) undersized(q *estimate.Queue) string {
	// An honest result takes two runs. Before then, only colluders' lies can have been confirmed.
	if s.Now-q.OpenedAt < 2*q.Run {
		return ""
	}
	var owners []*estimate.Owner
	var all, theirs float64
	for _, p := range s.Roll {
		for _, o := range p.Owners {
			if all += o.MostShown; !p.Invited {
				owners = append(owners, o)
			}
		}
	}
	// Equal owners lose nothing by all counting as one slot, until they outgrow their budgets.
	slotsPerWeight := max(1, all/float64(max(s.Weight, 1)))
	owners = slices.DeleteFunc(owners, func(o *estimate.Owner) bool {
		countsAs := min(float64(max(o.Declared, 1))*slotsPerWeight, o.Slots)
		return min(o.MostShown, float64(o.Offered)) < farMore*countsAs
	})
	for _, o := range owners {
		theirs += o.MostShown
	}
	if theirs <= shareToReport*all {
		return ""
	}
	most := slices.MaxFunc(owners, func(a, b *estimate.Owner) int { return cmp.Compare(a.MostShown, b.MostShown) })
	return fmt.Sprintf("it is slowed by owners that have far more slots than were declared: %s counts as %d, says that it has %d, "+
		"and does the work of %.0f. Find out its true size, and run `twinstep owner add %[1]s --slots N`. `twinstep owner --by party` shows any others",
		most.Name, max(most.Declared, 1), most.Offered, most.MostShown)
}
