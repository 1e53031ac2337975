package ledgertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/trial"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// spareRounds is the constant in promise 5.
const spareRounds = 3

// An Auditor watches a ledger, entry by entry. It shares no rule with it: it
// goes by the store, by what the players confess, and by running jobs itself.
type Auditor struct {
	deeds    map[uint64]Deed
	results  map[ledger.JobID]*pb.Result
	recalls  map[ledger.JobID]pb.Recall
	verdicts map[uint64]uint64     // by attempt
	dropped  map[uint64]bool       // attempts that were taken back
	commits  map[uint64]commit     // by attempt
	states   map[uint64]game.State // by attempt
	alarmed  map[string]bool       // by BATCH/JOB, and by BATCH for any of its jobs
	trail
}

// A commit is an attempt's root, and when it was logged.
type commit struct {
	root string
	atMs int64
}

// NewAuditor returns an auditor for an empty ledger.
func NewAuditor() *Auditor {
	return &Auditor{
		deeds: map[uint64]Deed{}, results: map[ledger.JobID]*pb.Result{}, recalls: map[ledger.JobID]pb.Recall{},
		verdicts: map[uint64]uint64{}, dropped: map[uint64]bool{}, commits: map[uint64]commit{}, states: map[uint64]game.State{},
		alarmed: map[string]bool{}, trail: newTrail(),
	}
}

// Confess takes a player's word on what it has done.
func (au *Auditor) Confess(attempt uint64, deed Deed) { au.deeds[attempt] = deed }

// Deed returns what was done to an attempt.
func (au *Auditor) Deed(attempt uint64) Deed {
	if deed, ok := au.deeds[attempt]; ok {
		return deed
	}
	return Deed{Kind: Honest}
}

// Check returns the first promise that an entry has broken.
func (au *Auditor) Check(l *ledger.Ledger, store ledger.Reader, changes ledger.Changes) error {
	au.noteAlarms(store, changes.Jobs)
	for _, changed := range changes.Jobs {
		job := ledger.ReadJob(store, ledger.IDOf(changed))
		if err := errors.Join(au.checkHeard(l, store, job), au.checkResult(store, job), au.checkAlarm(job), au.checkRecall(l, store, job), au.checkAttempts(l, store, job), checkRounds(job), checkStatement(store, job)); err != nil {
			return fmt.Errorf("%w, in %s", err, Describe(job))
		}
		if l.Job(ledger.IDOf(changed)) == changed && game.Stalled(changed, l.Wants(changed)) {
			return fmt.Errorf("promise 4: it has no want, nothing under way and no block, in %s", Describe(job))
		}
		// A blocked job stays open for as long as it has a dispute.
		if phase, open := game.PhaseOf(job), l.Job(ledger.IDOf(job)) != nil; phase != game.Blocked && open == (phase == game.Queued || phase == game.Settled) {
			return fmt.Errorf("it is %v, and open is %v, in %s", phase, open, Describe(job))
		}
	}
	for _, id := range changes.Workers {
		if w := l.Worker(id); w.Hold == pb.Hold_HOLD_CONVICTED && w.Faults == 0 {
			return fmt.Errorf("promise 3: %s is convicted with no verdict", w.Name)
		}
	}
	return au.checkFoundOut(l, store, changes.Jobs)
}

func (au *Auditor) checkHeard(l *ledger.Ledger, store ledger.Reader, job *ledgerpb.Job) error {
	id := ledger.IDOf(job)
	if game.Agreed(job) && au.results[id] == nil || job.Recall == pb.Recall_RECALL_CONFIRMED && au.recalls[id] != job.Recall {
		return CheckHeard(l, store, job)
	}
	return nil
}

func (au *Auditor) checkResult(store ledger.Reader, job *ledgerpb.Job) error {
	result := job.Result
	if earlier := au.results[ledger.IDOf(job)]; earlier != nil || result == nil {
		if !proto.Equal(earlier, result) {
			return fmt.Errorf("promise 1: its result changed from {%v} to {%v}", earlier, result)
		}
		return nil
	}
	au.results[ledger.IDOf(job)] = result
	switch result.Outcome {
	case pb.Outcome_OUTCOME_ACCEPTED:
		return au.checkAccepted(store, job)
	case pb.Outcome_OUTCOME_BOTH_WRONG:
		if !slices.ContainsFunc(job.Disputes, func(d *pb.Dispute) bool { return atFault(job, d.Left) && atFault(job, d.Right) }) {
			return errors.New("promise 4: it is both-wrong, and no dispute found two faults")
		}
	case pb.Outcome_OUTCOME_UNRESOLVED:
		if result.Reason == "" {
			return errors.New("promise 4: it is unresolved for no reason")
		}
		if result.FailedStep != nil {
			return au.checkAccepted(store, job)
		}
	default:
		return errors.New("promise 4: its result has no outcome")
	}
	return nil
}

func (au *Auditor) checkAccepted(store ledger.Reader, job *ledgerpb.Job) error {
	output, owners, honest := storedOutput(store, job), map[string]bool{}, false
	for _, a := range job.Attempts {
		if trial.Relay && game.SpanEnded(a) { // which has no pair
			owners[a.Owner] = true
		}
		if a.State != ledger.Committed {
			continue
		}
		honest = honest || au.Deed(a.Id).Honest()
		if bytes.Equal(a.Root, job.Result.Root) && au.verdicts[a.Id] == 0 {
			owners[a.Owner] = true
		}
	}
	root, last := Replay(job.Spec)
	switch {
	case job.Result.FailedStep == nil && !isOutput(job, output):
		return errors.New("promise 1: it is accepted, and its output is not stored")
	case honest && !(bytes.Equal(root, job.Result.Root) && bytes.Equal(last, output)):
		return errors.New("promise 2: a wrong result was accepted over an honest worker")
	case len(owners) < 2:
		return errors.New("promise 2: it was accepted on one owner's word")
	}
	return nil
}

// checkStatement requires that a job's records still give the statement that was logged
// for it, whatever has happened since, and that it says how the job stands.
func checkStatement(store ledger.Reader, job *ledgerpb.Job) error {
	if job.Result == nil && !job.Alarm {
		return nil
	}
	s, index := ledger.ReadStatement(store, ledger.ReadBatchByID(store, job.Batch), job)
	if s == nil {
		return errors.New("promise 1: it is not in the receipt log")
	}
	size, hashes := ledger.ReadLog(store)
	root, _ := tlog.TreeHash(size, hashes)
	proof, _ := tlog.ProveRecord(size, index, hashes)
	switch accepted := job.Result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED; {
	case tlog.CheckRecord(proof, size, root, index, tlog.RecordHash(s.Encode())) != nil:
		return errors.New("promise 1: its statement is not the one in the receipt log")
	case game.IsEarlierLeg(job) && s.Kind == statement.LegAccepted:
	case job.Alarm != (s.Kind == statement.Alarm), (accepted && !job.Alarm) != (s.Kind == statement.Accepted):
		return fmt.Errorf("promise 1: its receipt would say %s", s.Kind)
	case s.Kind == statement.Accepted && (job.Result.Files == nil || job.LastState != nil) && !s.EndsInOutput():
		return errors.New("promise 1: its receipt does not lead from the output to the root")
	}
	return nil
}

// noteAlarms remembers the names that have had an alarm, since a source may be dropped before the jobs built on it.
func (au *Auditor) noteAlarms(store ledger.Reader, jobs []*ledgerpb.Job) {
	for _, job := range jobs {
		if job.Alarm {
			batch := ledger.ReadBatchByID(store, job.Batch).GetName()
			au.alarmed[batch], au.alarmed[batch+"/"+job.Name] = true, true
		}
	}
}

func (au *Auditor) hasAlarmedSource(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(slices.Concat(job.Spec.Files, job.Copied), func(m *pb.Mount) bool {
		batch, _, _ := strings.Cut(m.OutputOf, "/")
		return au.alarmed[m.OutputOf] || ledger.IsWholeBatch(m) && au.alarmed[batch]
	})
}

// checkAlarm objects to a true result being taken for wrong. A true run has an alarm only if
// it was built on an output that has one. [CheckLegs] judges the alarms of later legs.
func (au *Auditor) checkAlarm(job *ledgerpb.Job) error {
	if job.Alarm && job.Spec.Leg.GetStart() == nil && !au.hasAlarmedSource(job) || job.Recall == pb.Recall_RECALL_REFUTED {
		if root, _ := Replay(job.Spec); bytes.Equal(root, job.Result.GetRoot()) {
			return errors.New("a true result was taken for wrong")
		}
	}
	return nil
}

// checkRecall extends promise 2 to recalls. Once an honest worker has run the job again,
// a wrong result is never confirmed, and a wrong output is refuted only with an alarm.
func (au *Auditor) checkRecall(l *ledger.Ledger, store ledger.Reader, job *ledgerpb.Job) error {
	ended := job.Recall == pb.Recall_RECALL_CONFIRMED || job.Recall == pb.Recall_RECALL_REFUTED
	// A late run may end after the recall has, and its root takes some entries to judge. So this
	// applies when the recall ends, and again once the job has closed.
	id := ledger.IDOf(job)
	due := au.recalls[id] != job.Recall || l.Job(id) == nil
	au.recalls[id] = job.Recall
	if !ended || !due || job.Alarm || !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a.State == ledger.Committed && au.Deed(a.Id).Honest()
	}) {
		return nil
	}
	if run := ledger.ReadJob(store, ledger.RunOf(job)); game.Astray(run) {
		// Only the run's output can judge a leg that is astray, or the refuted one that has sent the next astray.
		sentAstray := job.Recall == pb.Recall_RECALL_REFUTED && game.IsEarlierLeg(job) && game.Astray(ledger.ReadLegs(store, run)[job.Spec.Leg.Number])
		if err := checkAstray(store, run); err != nil || game.Astray(job) || sentAstray {
			return err
		}
	}
	switch root, output := Replay(job.Spec); {
	case job.Recall == pb.Recall_RECALL_CONFIRMED && !bytes.Equal(root, job.Result.Root):
		return errors.New("promise 2: a wrong result was confirmed over an honest worker")
	case output == nil && job.Result.FailedStep == nil, output != nil && !isOutput(job, output):
		return errors.New("promise 2: a wrong output was refuted, and has no alarm")
	}
	return nil
}

// leftBehind gives the states to which an attempt can never return, beyond those that fencing rules out.
var leftBehind = map[game.State]game.State{game.Late: game.Running, game.Silent: ^(game.Silent | game.Released), game.Released: ^game.Released}

func (au *Auditor) checkAttempts(l *ledger.Ledger, store ledger.Reader, job *ledgerpb.Job) error {
	for _, a := range job.Attempts {
		live := a.State == ledger.Granted || a.State == ledger.Committed && a.FinishedBy == 0
		if live && au.dropped[a.Id] {
			return fmt.Errorf("fencing: attempt %d came back after it was revoked", a.Id)
		}
		au.dropped[a.Id] = !live
		now := commit{string(a.Root), a.EndedMs}
		if earlier, ok := au.commits[a.Id]; ok && (a.State != ledger.Committed || earlier != now) {
			return fmt.Errorf("fencing: attempt %d ended again after it had committed", a.Id)
		}
		if a.State == ledger.Committed {
			au.commits[a.Id] = now
		}
		if was, is := au.states[a.Id], game.StateOf(a); is&leftBehind[was] != 0 {
			return fmt.Errorf("attempt %d went back from state %#x to state %#x", a.Id, was, is)
		}
		au.states[a.Id] = game.StateOf(a)
		if _, held := l.Attempt(a.Id); held != (live && !a.Released && l.Job(ledger.IDOf(job)) != nil) {
			return fmt.Errorf("attempt %d is held for longer or shorter than its job is open", a.Id)
		}
		if a.Refuted != nil && au.Deed(a.Id).Honest() && au.Deed(a.FinishedBy).Honest() {
			return fmt.Errorf("promise 2: the root of honest attempt %d was refuted", a.Id)
		}
		switch earlier := au.verdicts[a.Id]; {
		case earlier == a.Verdict:
		case earlier != 0:
			return fmt.Errorf("attempt %d was judged twice", a.Id)
		default:
			au.verdicts[a.Id] = a.Verdict
			if err := au.checkVerdict(store, job, ledger.ReadVerdict(store, job, a)); err != nil {
				return fmt.Errorf("promise 3: attempt %d, which did %v: %w", a.Id, au.Deed(a.Id), err)
			}
		}
	}
	return nil
}

// verdictFor is the only verdict that each kind of deed can earn.
var verdictFor = map[string]pb.VerdictKind{
	Lie: pb.VerdictKind_VERDICT_KIND_WRONG_STEP, Flip: pb.VerdictKind_VERDICT_KIND_WRONG_STEP,
	Lazy: pb.VerdictKind_VERDICT_KIND_WRONG_STEP, Fail: pb.VerdictKind_VERDICT_KIND_WRONG_STEP, Drift: pb.VerdictKind_VERDICT_KIND_DRIFT,
	Early: pb.VerdictKind_VERDICT_KIND_WRONG_STEP, Unending: pb.VerdictKind_VERDICT_KIND_WRONG_STEP,
	BadProof: pb.VerdictKind_VERDICT_KIND_BAD_PROOF, BadOutput: pb.VerdictKind_VERDICT_KIND_BAD_PROOF,
	Throw: pb.VerdictKind_VERDICT_KIND_BAD_PROOF,
}

// stepToName returns the step at which a cheat parts from its opponent. That is the one which it has
// confessed, unless both repeat one state. They then part where the lazy one says that it exits.
func (au *Auditor) stepToName(job *ledgerpb.Job, attempt uint64) uint64 {
	ours := au.Deed(attempt)
	for _, d := range slices.Backward(job.Disputes) {
		if d.State != pb.DisputeState_DISPUTE_STATE_RULED || d.Left != attempt && d.Right != attempt {
			continue
		}
		pair := []Deed{au.Deed(d.Left), au.Deed(d.Right)}
		if slices.Contains(pair, Deed{Lazy, ours.Step}) && slices.Contains(pair, Deed{Unending, ours.Step}) {
			return trace.InWholeRun(job.Spec, min(max(trace.ExpectedSteps(job.Spec), ours.Step+1-job.Spec.Leg.GetAfter()), job.Spec.Steps))
		}
		break
	}
	return ours.Step
}

func (au *Auditor) checkVerdict(store ledger.Reader, job *ledgerpb.Job, v *pb.Verdict) error {
	spec, deed, ruling := job.Spec, au.Deed(v.GetAttempt()), v.GetRuling()
	deed.Step = au.stepToName(job, v.GetAttempt())
	// Only its fingerprint pins a flip to its step. With none, an executable's first shows in the files that it leaves.
	if deed.Kind == Flip && program.KindOf(spec) == program.Executable && spec.Layout != nil && spec.Layout.FingerprintBytes == 0 && ruling.GetStep() == trace.InWholeRun(spec, Length(spec)) {
		deed.Step = ruling.Step
	}
	// These tell a lie too, and then give no answer or a bad one.
	if ruling.GetInAbsence() && program.KindOf(spec) == program.Executable && (deed.Kind == Mute || deed.Kind == BadProof) {
		deed.Kind = Lie
	}
	want, ok := verdictFor[deed.Kind]
	// The first two go wrong only in their run, and answer as an honest machine does. A lazy one cannot forge its exit again, nor deny the end of a leg.
	ownsUp := deed.Kind == Flip || deed.Kind == Early || deed.Kind == Lazy && spec.Leg != nil
	if ruling.GetKind() == pb.VerdictKind_VERDICT_KIND_RETAKE && program.KindOf(spec) == program.Executable && ownsUp {
		want = ruling.Kind
	}
	switch {
	case !ok || ruling.GetKind() != want:
		return fmt.Errorf("it was ruled %v", ruling.GetKind())
	case want != pb.VerdictKind_VERDICT_KIND_BAD_PROOF && ruling.Step != deed.Step:
		return fmt.Errorf("the verdict names step %d", ruling.Step)
	case want == pb.VerdictKind_VERDICT_KIND_DRIFT:
		return nil
	}
	e := ledger.ReadEvidence(store, v.Id)
	if e.GetTask().GetAttempt() != v.Attempt {
		return errors.New("there is no evidence against it")
	}
	again, err := referee.By(Toy{}).Reexamine(context.Background(), e, pack.MemoryDisk{})
	if err != nil || again.Kind != ruling.Kind || trace.InWholeRun(spec, again.Step) != ruling.Step {
		return errors.New("its evidence does not bear the verdict out")
	}
	return nil
}

func checkRounds(job *ledgerpb.Job) error {
	met, ruled := map[[2]uint64]bool{}, 0
	for _, d := range job.Disputes {
		if d.State == pb.DisputeState_DISPUTE_STATE_RULED {
			ruled++
		}
		pair := [2]uint64{min(d.Left, d.Right), max(d.Left, d.Right)}
		if met[pair] {
			return fmt.Errorf("promise 5: attempts %d and %d are in a second dispute", d.Left, d.Right)
		}
		met[pair] = true
		if steps := Length(job.Spec); len(d.Rounds) > bits.Len64(steps)+spareRounds {
			return fmt.Errorf("promise 5: a dispute over %d steps is in round %d", steps, len(d.Rounds))
		}
	}
	// A dispute in which one side evades is abandoned, and may leave both in play.
	for _, a := range job.Attempts {
		if a.Verdict != 0 {
			ruled--
		}
	}
	if ruled > 0 {
		return errors.New("a dispute was ruled, and put neither side out of play")
	}
	return nil
}

// Close checks the books of a ledger whose batches should all have ended.
func (au *Auditor) Close(l *ledger.Ledger, store ledger.Reader) error {
	if open := l.OpenJobs(); len(open) > 0 {
		return fmt.Errorf("promise 4: a job is still open: %s", Describe(l.Job(open[0])))
	}
	wrong := map[string]uint32{} // by owner, the accepted roots that it held and that are wrong
	for _, b := range ledger.ReadBatches(store, nil) {
		ended := map[pb.Outcome]uint32{}
		for _, job := range ledger.ReadRecords(store, b, nil) {
			if seen := au.results[ledger.IDOf(job)]; job.Result == nil || seen != nil && !proto.Equal(seen, job.Result) {
				return fmt.Errorf("promise 4: job %s has no result, or another than before", job.Name)
			}
			if err := checkStatement(store, job); err != nil {
				return fmt.Errorf("%w, in %s", err, Describe(job))
			}
			if err := au.checkRestsOn(store, job); err != nil { // a backlog may have ended without it
				return err
			}
			if !game.IsEarlierLeg(job) {
				if err := CheckLegs(store, job); err != nil {
					return fmt.Errorf("%w, in %s", err, Describe(job))
				}
				ended[job.Result.Outcome]++
			}
			for _, a := range job.Attempts {
				if a.State == ledger.Committed && bytes.Equal(a.Root, job.Result.Root) && !au.Deed(a.Id).Honest() {
					wrong[l.Worker(a.Worker).Owner]++
				}
			}
		}
		if b.Accepted != ended[pb.Outcome_OUTCOME_ACCEPTED] || b.BothWrong != ended[pb.Outcome_OUTCOME_BOTH_WRONG] ||
			b.Unresolved != ended[pb.Outcome_OUTCOME_UNRESOLVED] || b.OpenDisputes+b.OpenRecalls != 0 || l.Batch(b.Id) != nil {
			return fmt.Errorf("promise 4: the jobs ended as %v, and their batch says {%v}", ended, b)
		}
	}
	for _, o := range ledger.ReadOwners(store, nil) {
		if o.WrongResults > wrong[o.Name] {
			return fmt.Errorf("promise 3: %s was suspended for %d wrong results, and had %d", o.Name, o.WrongResults, wrong[o.Name])
		}
	}
	blame := map[[2]string]uint32{}
	for _, v := range ledger.ReadVerdicts(store, nil, nil) {
		if au.verdicts[v.Attempt] != v.Id {
			return fmt.Errorf("attempt %d was judged twice", v.Attempt)
		}
		if v.Ruling.Kind != pb.VerdictKind_VERDICT_KIND_DRIFT {
			blame[[2]string{v.Owner, v.Worker}]++
		}
	}
	for _, w := range l.Workers() {
		if want := blame[[2]string{w.Owner, w.Name}]; w.Faults != want {
			return fmt.Errorf("promise 3: %s has %d faults from %d verdicts", w.Name, w.Faults, want)
		}
	}
	return nil
}

func atFault(job *ledgerpb.Job, attempt uint64) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a.Id == attempt && a.Verdict != 0 && a.VerdictKind != pb.VerdictKind_VERDICT_KIND_DRIFT
	})
}

// Replay returns the true root and output of a job. One that fails has no output, unless it is an executable.
func Replay(spec *pb.Spec) (root, output []byte) {
	prover, job, traceFile := trace.Honest(Toy{}), JobOf(&pb.Task{Attempt: 1, Spec: spec}), new(trace.MemoryFile)
	root, err := prover.Run(context.Background(), job, traceFile, nil)
	if err != nil {
		return nil, nil
	}
	if program.KindOf(spec) == program.Executable {
		answer, _, _ := prover.Reply(context.Background(), job, &pb.Ask{Root: root, Question: referee.Delivery(spec, 0, false, 0)}, traceFile)
		return root, answer.GetOutput().GetInline()
	}
	m, _ := Toy{}.Start(program.Job{Input: spec.Input.Inline})
	copy(m.Memory(), spec.Leg.GetStart().GetInline())
	for range spec.Steps {
		if m.Step() != nil {
			return root, nil
		}
	}
	return root, m.Memory()
}
