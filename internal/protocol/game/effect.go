package game

import (
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An Effect is something that a game needs done outside its job's record. This file lists them all.
// The frequent ones hold one pointer at most, and so cost no allocation.
type Effect interface{ effect() }

type isEffect struct{}

func (isEffect) effect() {}

// Where the job is kept.
type (
	// Reconsider has the job settled once the command is done, and stored once the entry is.
	Reconsider struct{ isEffect }
	// Reopen does that too, and first brings the job and its batch back into memory.
	Reopen struct{ isEffect }
	// Archive takes the job out of memory.
	Archive struct{ isEffect }
	// OpenNextLeg follows the move of an accepted leg to a new index. The next leg takes the old one.
	OpenNextLeg struct {
		isEffect
		Next *Job
	}
)

// What workers are to do.
type (
	// Hold has a worker run an attempt, and keep its trace.
	Hold struct {
		isEffect
		*Attempt
	}
	// Tell has a worker's orders made afresh.
	Tell struct {
		isEffect
		*Attempt
	}
	// LetGo undoes Hold.
	LetGo struct {
		isEffect
		*Attempt
	}
	// ExpectLateRoot looks out for the root of a run that has been closed.
	ExpectLateRoot struct {
		isEffect
		*Attempt
	}
)

// What is stored beside the job.
type (
	// UseBlob counts one more use of some content, if that is a blob. The job's lab may read it from now on.
	UseBlob struct {
		isEffect
		*pb.Content
	}
	// UseBlobUnseen is the same for content that no lab may read yet.
	UseBlobUnseen struct {
		isEffect
		*pb.Content
	}
	// ReleaseBlob undoes either.
	ReleaseBlob struct {
		isEffect
		*pb.Content
	}
	// KeepOutput stores the output with which the job is accepted.
	KeepOutput struct {
		isEffect
		*pb.Content
	}
	// FindOutput says that the accepted output has been delivered again, and so is not lost.
	FindOutput struct{ isEffect }
	// KeepOutline stores the outline of a root that is new to the job.
	KeepOutline struct {
		isEffect
		*ledgerpb.Commit
	}
	// KeepClaims stores what evidence against a root would need.
	KeepClaims struct {
		isEffect
		*ledgerpb.Commit
	}
	// ForgetOutline deletes that of an attempt's root.
	ForgetOutline struct {
		isEffect
		*Attempt
	}
	// ForgetClaims deletes those of an attempt's root.
	ForgetClaims struct {
		isEffect
		*Attempt
	}
)

// What is logged, counted and listed.
type (
	// LogOutcome states the job's outcome in the receipt log, and counts it in the batch.
	LogOutcome struct{ isEffect }
	// LogAlarm does the same for its alarm.
	LogAlarm struct {
		isEffect
		*pb.Alarm
	}
	// SpreadAlarm has the job's run given an alarm, and all that was built on it. It names the workers that hold the accepted root.
	SpreadAlarm struct {
		isEffect
		Reason string
	}
	// Tally changes the batch's counts.
	Tally struct {
		isEffect
		OpenDisputes, Recalls, OpenRecalls, WantedOpponents int8
	}
	// Account notes in the batch that pay has been earned or taken back.
	Account struct{ isEffect }
	// ListDispute lists the job among those that have had one.
	ListDispute struct{ isEffect }
	// ListDraws lists the job under the parties that have been drawn for it.
	ListDraws struct{ isEffect }
	// UnlistDraws undoes that.
	UnlistDraws struct{ isEffect }
	// ListRecall lists the job's recall as pending. With nil, it takes it off that list.
	ListRecall struct {
		isEffect
		*ledgerpb.PendingRecall
	}
	// PutOffSearch lists the job among those that wait for a trusted worker to be a liar's opponent.
	PutOffSearch struct{ isEffect }
)

// What workers have earned. Packages trust and reputation say how much each weighs.
type (
	// RestOn lists the result under every machine that took steps for an attempt.
	RestOn struct {
		isEffect
		*Attempt
	}
	// AcceptOn does that for an attempt on whose word the job has just been accepted. That word may be in doubt already.
	AcceptOn struct {
		isEffect
		*Attempt
	}
	// Credit updates the standing of all who have worked on the job, as it is settled.
	Credit struct{ isEffect }
	// Stake has an attempt's party pay toward the job's trusted replay.
	Stake struct {
		isEffect
		*Attempt
	}
	// Suspect earns a worker suspicion, which is no blame.
	Suspect struct {
		isEffect
		*Attempt
		Of Lapse
	}
	// Verdict issues one, whose id the attempt has already.
	Verdict struct {
		isEffect
		*Attempt
		Ruling *pb.Ruling
		Rounds int
	}
	// Accuse holds something against an attempt's worker, short of a verdict.
	Accuse struct {
		isEffect
		*Attempt
		Of Charge
	}
	// FollowUp is for a job whose roots can no longer be compared. It recalls what their verdicts would have put in question.
	FollowUp struct{ isEffect }
)

// A Lapse is what an honest worker may do too.
type Lapse uint8

const (
	Timeout     Lapse = iota + 1 // No root or answer came in time.
	Failing                      // It gave a run back and blamed the program, or lost it with its key.
	HandingBack                  // It gave a run back, and blamed nothing.
	Garbage                      // Its answer was signed and wrong, where no verdict can follow.
	LostRoot                     // Its root was refuted in its absence.
)

// A Charge is what the referee has shown of an attempt.
type Charge uint8

const (
	WrongSteps      Charge = iota + 1 // Its steps have just been refuted.
	WrongResult                       // It took such steps of the accepted root.
	DriftedRoot                       // Its root has just been refuted, and has had a drift verdict.
	FalseDrift                        // It has a drift verdict, and first parts from the truth where a delivery need not look.
	SharedWrongRoot                   // Another owner has committed its wrong root.
	Escape                            // It is exposed, and its trace has gone before a verdict.
)
