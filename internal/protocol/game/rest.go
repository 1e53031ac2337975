package game

import (
	"math"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/platform"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file says which parties have failed a job, and so go last in its draws, rest from it, or are left out.

const (
	// One party may fail a job this many times, so that it cannot use up all of the job's attempts alone.
	maxFailuresOfOneParty = MaxAttempts / 2
	// So that one party cannot use up its draws either, it rests from a job once more than this many have lapsed.
	LapsesBeforeRest = 4
	// Once this many runs of a job have given one refuted root, their parties rest from it. The rest doubles with each
	// further run, up to a limit, so that the job still ends if nobody else comes.
	repeatsBeforeRest          = 4
	firstRestMs, restDoublings = 60_000, 4
)

// LeftOut reports whether a party has failed a job too often to be given it now. Only failed attempts keep it
// out for good. A party whose draws lapse may be honest and busy, so it rests instead, twice as long each time.
func LeftOut(job *Job, party string, clockMs int64) bool {
	var lapses int
	var restsUntilMs int64
	for _, d := range job.Draws {
		if d.Lapsed && d.Party == party {
			if lapses++; lapses > LapsesBeforeRest {
				restsUntilMs = d.SinceMs + int64(math.Min(math.Ldexp(float64(d.AllowedMs), lapses-LapsesBeforeRest), math.MaxInt64/2))
			}
		}
	}
	return clockMs < restsUntilMs || RestsAfterRepeats(job, party, clockMs) ||
		Count(job.Attempts, func(a *Attempt) bool { return a.Party == party && fellShort(job, a) }) >= maxFailuresOfOneParty
}

// RestsAfterRepeats reports whether a party has lately given a root that run after run of a job has given, and that is refuted.
// A machine that drifts will do so again, and would use up the job's attempts before a sound one came. But it
// is not kept out for good, since its drift may pass, and it may be the only one to ask. Its weight stays in every draw.
func RestsAfterRepeats(job *Job, party string, clockMs int64) bool {
	attempts := RecentAttempts(job)
	return restsBesideReplay(job, party, clockMs) || slices.ContainsFunc(attempts, func(a *Attempt) bool {
		if a.Party != party || !Refuted(a) || !platform.Decides(a.Platform, job.Spec) { // no wait mends a program whose builds differ
			return false
		}
		repeats := Count(attempts, func(b *Attempt) bool { return Refuted(b) && !Differ(a, b) }) - repeatsBeforeRest
		return repeats >= 0 && clockMs < a.SinceMs+firstRestMs<<min(repeats, restDoublings)
	})
}

// restsBesideReplay is the same for a party that keeps differing from a trusted replay, or keeps giving back a job that
// the replay has finished. Any party can then be drawn, so two such could use up all attempts while the honest ones are busy.
func restsBesideReplay(job *Job, party string, clockMs int64) bool {
	attempts := RecentAttempts(job)
	if len(attempts) < MaxAttemptsBeforeReplay || !slices.ContainsFunc(attempts, func(a *Attempt) bool { return Trusted(a) && Stands(job, a) && !a.Silent }) {
		return false
	}
	wasted := slices.DeleteFunc(slices.Clone(attempts), func(a *Attempt) bool {
		useless := Committed(a) && !Stands(job, a) || Is(a, Closed) && a.Error != ""
		// A worker chooses its own build, so only a verdict shows that the program's builds differ.
		buildsDiffer := !platform.Decides(a.Platform, job.Spec) && a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT
		return a.Party != party || !useless || buildsDiffer
	})
	restMs := int64(firstRestMs) << min((len(attempts)-MaxAttemptsBeforeReplay)/2, restDoublings)
	return len(wasted) >= 2 && clockMs < wasted[len(wasted)-1].SinceMs+restMs
}

// fellShort reports whether a run was late, lost, refuted or silent. A root that a trusted replay overrules
// counts at once, although it is marked as refuted only when the job is accepted.
func fellShort(job *Job, a *Attempt) bool {
	return !UnderWay(a) && !spanPaid(job, a) && (!Stands(job, a) || unresponsive(a))
}

// Failures counts, for each party, its runs of a job that fell short, and its lapsed draws.
func Failures(job *Job) map[string]int {
	times := map[string]int{}
	for _, a := range job.Attempts {
		if fellShort(job, a) {
			times[a.Party]++
		}
	}
	for _, d := range job.Draws {
		if d.Lapsed {
			times[d.Party]++
		}
	}
	return times
}
