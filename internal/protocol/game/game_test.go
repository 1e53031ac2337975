package game_test

import (
	"strings"
	"testing"

	. "github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// These are the rules by example. The ledger's tests play them against real cheats, in every order of moves.

type host struct {
	Host
	Trust
}

func (host) MayVouch(_ *Job, a *Attempt) bool       { return a.Owner != "convict" }
func (host) Independent(party, other string) bool   { return party != other }
func (host) Batch(*Job) *ledgerpb.Batch             { return nil }
func (host) Outline(*Job, Commitment) trace.Outline { return nil }

// gameOf makes a game from attempts such as "ada A, bob B drawn silent". Each has its worker's name, and then a root in
// capitals or what has become of it. One that is drawn checks the first.
func gameOf(text string) Game {
	job, workers := &Job{Spec: &pb.Spec{}}, map[string]uint32{}
	for attempt := range strings.SplitSeq(text, ", ") {
		words := strings.Fields(attempt)
		name := words[0]
		if workers[name] == 0 {
			workers[name] = uint32(len(workers) + 1)
		}
		a := &Attempt{Id: uint64(len(job.Attempts) + 1), Worker: workers[name], Owner: name, Party: name, State: pb.AttemptState_ATTEMPT_STATE_RUNNING}
		job.Attempts = append(job.Attempts, a)
		for _, word := range words[1:] {
			switch word {
			case "drawn":
				job.Draws = append(job.Draws, &ledgerpb.Draw{Party: name, Checks: 1, Attempt: a.Id, Bounded: true})
			case "late":
				Miss(a)
			case "lost":
				Close(a, pb.AttemptState_ATTEMPT_STATE_TIMED_OUT)
			case "silent":
				Silence(a)
			case "wrong":
				a.Verdict, a.VerdictKind = a.Id, pb.VerdictKind_VERDICT_KIND_WRONG_STEP
			case "drifted":
				a.Verdict, a.VerdictKind = a.Id, pb.VerdictKind_VERDICT_KIND_DRIFT
			default:
				Commit(job, a, &ledgerpb.Commit{Root: []byte(word)})
			}
		}
	}
	return Game{Job: job, Host: host{}, Trust: host{}}
}

func TestWhenAJobMayBeAccepted(t *testing.T) {
	for attempts, want := range map[string]bool{
		"ada A, bob A drawn":                        true,
		"ada A, bob A":                              false, // nobody was drawn
		"ada A, ada A drawn":                        false, // a party cannot check itself
		"ada A, convict A drawn":                    false,
		"ada A, bob B drawn, cy A drawn, di A":      false, // a majority refutes nothing
		"ada A, bob B drawn silent, cy A drawn":     false, // nor does silence
		"ada A, bob B drawn wrong":                  false, // to win a dispute is not to be checked
		"ada A, bob B drawn wrong, cy A drawn":      true,
		"ada A, bob B drawn drifted, cy A drawn":    false, // a drift says nothing of the later steps
		"ada A, bob A drawn, cy":                    false, // a root is owed
		"ada A, bob A drawn, cy late":               false,
		"ada A, bob A drawn, cy lost":               false,
		"ada A, bob A drawn, cy lost, cy A":         true,
		"ada A, bob drawn lost, referee A":          true, // a trusted replay speaks for it
		"ada A, bob B drawn, referee A":             true,
		"ada A, bob B drawn, referee A silent":      false, // but one that cannot be questioned overrules nobody
		"referee A":                                 false,
		"ada A, bob B drawn wrong, convict B, cy A": false, // a convict's root still blocks others
	} {
		if got := gameOf(attempts).Agreement() != nil; got != want {
			t.Errorf("%q: agreement is %t", attempts, got)
		}
	}
}

func TestRootsThatStandHaveTheirDisputeFirst(t *testing.T) {
	job := gameOf("ada A, bob B, cy C").Job
	job.Attempts[1].Refuted = &pb.Steps{}
	var pairs []string
	for a, b := range (Game{Job: job}).Pairs() {
		pairs = append(pairs, a.Owner+" and "+b.Owner)
		Ask(a, Disputing, &pb.Question{})
		Ask(b, Disputing, &pb.Question{})
	}
	if got := strings.Join(pairs, ", "); got != "ada and cy" {
		t.Errorf("the disputes are between %s", got)
	}
}

func TestTwoCheatsCannotEndTheJobOfAnEarlierWorker(t *testing.T) {
	for attempts, want := range map[string]bool{
		"ada lost, bob B wrong, cy C wrong":   true,
		"ada lost, bob B wrong, cy C drifted": false,
		"ada, bob B wrong, cy C wrong":        false,
		"ada A, bob B wrong, cy C wrong":      false,
	} {
		if job := gameOf(attempts).Job; BothWrong(job, job.Attempts[1], job.Attempts[2]) != want {
			t.Errorf("%q: both-wrong is %t", attempts, !want)
		}
	}
}
