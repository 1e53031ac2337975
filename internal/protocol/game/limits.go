package game

import (
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// MaxAttempts is where a job that keeps losing its workers is given up.
	MaxAttempts = 64
	// MaxDraws is the same for draws, since one whose party never starts uses up no attempt.
	MaxDraws = 2 * MaxAttempts
	// A recall gets no more trusted replays once this many have ended with no root or no answer. That proves
	// nothing against the result, since a node that is paused runs out of time too.
	maxFailedReplays = 3
)

// Exhausted reports whether a job has had all the attempts, or all the draws, that it may.
func Exhausted(job *Job) bool {
	return len(RecentAttempts(job)) >= MaxAttempts || recentDraws(job) >= MaxDraws
}

// RecentAttempts returns those that count toward a job's limits. Each new reason for a recall starts the count again.
func RecentAttempts(job *Job) []*Attempt { return job.Attempts[job.Since.GetAttempts():] }

// countAfresh also takes away the obstacle of a recall, unless no run could pass that. A job with no root has forgone its checks for good.
func countAfresh(job *Job, reason Review) {
	job.Since = &ledgerpb.Since{Reason: uint32(reason), Attempts: uint32(len(job.Attempts)), Draws: uint32(len(job.Draws))}
	obstruct(job, job.Obstacle, job.Obstacle == InputsGone || !Agreed(job))
}

// What can keep a job from its runs. state.proto explains each.
const (
	GivenUp    = ledgerpb.Obstacle_OBSTACLE_GIVEN_UP
	Unrepeated = ledgerpb.Obstacle_OBSTACLE_UNREPEATED
	olderStart = ledgerpb.Obstacle_OBSTACLE_OLDER_START
	InputsGone = ledgerpb.Obstacle_OBSTACLE_INPUTS_GONE
)

// obstruct notes whether a job has an obstacle. Of two, it keeps the later in that list.
func obstruct(job *Job, obstacle ledgerpb.Obstacle, has bool) {
	if has {
		job.Obstacle = max(job.Obstacle, obstacle)
	} else if job.Obstacle == obstacle {
		job.Obstacle = ledgerpb.Obstacle_OBSTACLE_UNSPECIFIED
	}
}

// recentDraws counts the draws that do.
func recentDraws(job *Job) int { return len(job.Draws) - int(job.Since.GetDraws()) }

// mayReplay reports whether a job may have one more trusted replay.
func mayReplay(job *Job) bool {
	useless := func(a *Attempt) bool {
		return Trusted(a) && (a.State == pb.AttemptState_ATTEMPT_STATE_FAILED || a.SetAside && a.Silent || failedAsWitness(job, a))
	}
	return Count(RecentAttempts(job), useless) < maxFailedReplays
}

// defeated reports whether an attempt says that the job itself cannot be finished: the worker gave the job back and
// blamed the program, or the program failed during an answer.
func defeated(a *Attempt) bool {
	return a.State == pb.AttemptState_ATTEMPT_STATE_FAILED || a.Unanswerable
}

// Unfinishable returns the trusted replay that failed to finish a job which two parties also failed to finish, or nil.
func Unfinishable(job *Job) *Attempt {
	if !has(job, (*Attempt).GetStaked) {
		return nil
	}
	return find(job.Attempts, func(a *Attempt) bool { return Trusted(a) && defeated(a) })
}
