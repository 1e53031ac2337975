package game

import (
	"fmt"
	"slices"
	"strings"
)

// A program's failure is a result. The root covers it, so it is agreed on, disputed and recalled by the same rules
// as an output. This file handles the rest: the text that explains a failure, and a job that gives no root on any
// machine, for example because a step never ends.

// reasonForFailure describes the failure that the vouchers have committed to. The root does not cover the text, so
// if their texts differ, each is quoted with its owner's name.
func reasonForFailure(step uint64, vouchers []*Attempt) string {
	where, text := fmt.Sprint("at step ", step), vouchers[0].Failure
	if step == 0 {
		where = "at its start"
	}
	if slices.ContainsFunc(vouchers, func(a *Attempt) bool { return a.Failure != text }) {
		var words []string
		for _, a := range vouchers {
			words = append(words, fmt.Sprintf("%s says %q", a.Owner, a.Failure))
		}
		text = strings.Join(words, "; ")
	}
	return fmt.Sprintf("the program failed %s: %s", where, text)
}

// noteUnanswerable records that the program failed during an answer. A bug in the code that restores a state does
// that on every machine, and the job would go from worker to worker until its attempts ran out. So this counts
// toward a trusted replay, as giving the job back does. A worker gains nothing by a false excuse: it earns as much
// suspicion as for silence, and that is taken back only if the replay fails too.
func (t Turn) noteUnanswerable(a *Attempt, reason string) {
	if a.Error = reason; t.Job.Result == nil {
		a.Unanswerable = true
		t.stakeReplay()
	}
}

// doubtProgram is for a root that has just been refuted. If run after run gives that root, the cause may be a step function that
// keeps something outside its state, which the referee's fresh instance lacks. A trusted replay then gives it too, and ends the job.
func (t Turn) doubtProgram(refuted *Attempt) {
	const leastRuns = 3
	alike := slices.DeleteFunc(slices.Clone(t.Job.Attempts), func(a *Attempt) bool { return a.Refuted == nil || !Committed(a) || Differ(a, refuted) })
	if len(alike) < leastRuns || t.Job.Spec.Bundle == nil {
		return
	}
	for _, a := range alike {
		t.noteUnanswerable(a, "run after run has this root, which the referee cannot repeat: look for a static or a SAVE that is outside the program's state")
	}
}

// stakeReplay sends a job to a trusted replay once two independent parties are [defeated] by it. Nothing proves that, so
// only that replay can end the job. A give-back costs a hostile worker nothing, so the parties pay in advance.
func (t Turn) stakeReplay() {
	job := t.Job
	var stakers []*Attempt
	for _, a := range job.Attempts {
		if defeated(a) && !Trusted(a) && t.Trust.MayStake(a.Party) && (stakers == nil || len(stakers) == 1 && t.Trust.Independent(stakers[0].Party, a.Party)) {
			stakers = append(stakers, a)
		}
	}
	if len(stakers) < 2 || has(job, (*Attempt).GetStaked) {
		return
	}
	requireReplay(job, replayDefeated)
	for _, a := range stakers {
		a.Staked = true
		t.do(Stake{Attempt: a})
	}
}
