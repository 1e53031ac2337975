package ledgertest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Weigh makes the output from which a next leg will start stand for a blob of some size, if that is large enough for one.
// The name keeps its few bytes inline, where [JobOf] finds them.
func Weigh(spec *pb.Spec, f *pb.Finding, size uint64) {
	if size > content.MaxInlineBytes && trace.MayGoOn(spec) && f.GetOutput() != nil && (f.Files == nil || f.PausedState != nil) {
		f.Output = &pb.Content{Sha256: f.Output.Sha256, Size: size, Inline: f.Output.Inline}
	}
}

// unweighed undoes that for the start of a task.
func unweighed(task *pb.Task) *pb.Task {
	if start := task.Spec.Leg.GetStart(); content.IsBlob(start) {
		task = proto.CloneOf(task)
		task.Spec.Leg.Start = content.Of(start.Inline)
	}
	return task
}

// storedOutput returns that of a job which has just been accepted, or nil if it is not kept.
func storedOutput(store ledger.Reader, job *ledgerpb.Job) []byte {
	if game.IsEarlierLeg(job) && ledger.ReadBlob(store, job.Result.Output.Sha256) != nil {
		return ledger.ReadJob(store, ledger.RunOf(job)).Spec.Leg.Start.Inline
	}
	return ledger.ReadOutput(store, job)
}

// isOutput reports whether some bytes are a job's output, whatever size that stands for.
func isOutput(job *ledgerpb.Job, data []byte) bool {
	if game.IsEarlierLeg(job) {
		return bytes.Equal(job.Result.Output.GetSha256(), content.Of(data).Sha256)
	}
	return content.Names(job.Result.Output, data)
}

// CheckLegs holds a job's legs to what they promise together. The auditor checks each by itself, from its own start.
func CheckLegs(store ledger.Reader, job *ledgerpb.Job) error {
	if job.Spec.Leg == nil {
		return nil
	}
	var before *ledgerpb.Job
	wrong := false
	for _, leg := range ledger.ReadLegs(store, job) {
		own := leg.Spec.Leg
		if before != nil && (own.After != before.Spec.Leg.After+before.Spec.Steps || !bytes.Equal(own.Start.GetSha256(), before.Result.Output.Sha256)) {
			return fmt.Errorf("leg %d does not start where the one before ended", own.Number)
		}
		if game.Agreed(leg) {
			root, _ := Replay(leg.Spec)
			if wrong = wrong || !bytes.Equal(root, leg.Result.Root); leg.OverturnedMs != 0 && bytes.Equal(root, leg.Result.Root) {
				return fmt.Errorf("promise 3: leg %d was run rightly, and its workers lose their pay", own.Number)
			}
		}
		switch {
		case leg.Alarm && !wrong && !slices.ContainsFunc(job.Spec.Files, func(m *pb.Mount) bool { return m.OutputOf != "" }):
			return fmt.Errorf("leg %d has an alarm, and nothing is wrong up to there", own.Number)
		case before.GetRecall() == pb.Recall_RECALL_REFUTED && !before.Alarm && !game.Astray(leg) && !hasTrueOutput(before, before.Spec), game.Astray(before) && !game.Astray(leg):
			return fmt.Errorf("promise 2: leg %d went on from a state that is refuted, and is not run again", own.Number)
		case before.GetAlarm() && !leg.Alarm:
			return fmt.Errorf("an alarm has not reached leg %d", own.Number)
		}
		before = leg
	}
	if _, output := Replay(trace.WholeRun(job.Spec)); !wrong && job.Result.GetOutput() != nil && !content.Names(job.Result.Output, output) {
		return errors.New("promise 2: its legs are right, and give another output than one whole run does")
	}
	return nil
}

func hasTrueOutput(job *ledgerpb.Job, of *pb.Spec) bool {
	_, output := Replay(of)
	if output == nil {
		return job.Result.FailedStep != nil
	}
	return isOutput(job, output)
}

// checkAstray is for a run whose later legs are replayed. It is held or has an alarm, unless the true steps from the last sound start give its output.
func checkAstray(store ledger.Reader, job *ledgerpb.Job) error {
	legs := ledger.ReadLegs(store, job)
	rest := proto.CloneOf(legs[slices.IndexFunc(legs, game.Astray)-1].Spec)
	rest.Steps = rest.Leg.Whole - rest.Leg.After
	if held := job.Recall == pb.Recall_RECALL_OPEN || job.Recall == pb.Recall_RECALL_BLOCKED; !held && !job.Alarm && !hasTrueOutput(job, rest) {
		return errors.New("promise 2: a leg was refuted, and the wrong output has no alarm")
	}
	return CheckLegs(store, job)
}

// Fork returns a table that goes on from here by itself, as after a restart.
func (t *Table) Fork() *Table {
	fork, au := *t, *t.Auditor
	au.deeds, au.results, au.recalls, au.verdicts = maps.Clone(au.deeds), maps.Clone(au.results), maps.Clone(au.recalls), maps.Clone(au.verdicts)
	au.dropped, au.commits, au.states = maps.Clone(au.dropped), maps.Clone(au.commits), maps.Clone(au.states)
	fork.Store, fork.Auditor, fork.cast, fork.traceFiles = maps.Clone(t.Store), &au, maps.Clone(t.cast), maps.Clone(t.traceFiles)
	au.trail, fork.roots, fork.snapshots = au.trail.clone(), maps.Clone(t.roots), maps.Clone(t.snapshots)
	fork.Ledger, fork.recording = ledger.Load(fork.Store), Recording{}
	return &fork
}
