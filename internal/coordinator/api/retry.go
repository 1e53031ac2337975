package api

import (
	"context"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Retry waits for the batch's end because only then is the choice of jobs the
// same each time, which is what makes the call safe to repeat.
func (s Lab) Retry(ctx context.Context, req *pb.RetryRequest) (*pb.RetryResponse, error) {
	name, err := newName(ctx, "batch", req.Name)
	if err != nil {
		return nil, err
	}
	old, err := findBatch(ctx, s.Ledger, req.Batch)
	if err != nil {
		return nil, err
	}
	// The jobs' sizes are not known until they are in memory, so each counts as the largest input that it could hold.
	release, err := s.Memory.Take(ctx, int64(old.Jobs-old.Accepted+old.Alarms)*content.MaxInlineBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	var plan retryPlan
	files := s.newFileChecker(ctx, name)
	err = browseBatch(ctx, s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		switch old = b; {
		case name == b.Name:
			return apierror.Invalid("a retry is a new batch, and needs a name of its own")
		case !labs.Of(name).Reaches(b.Name):
			return apierror.Invalid("a retry of %s cannot belong to another lab", b.Name)
		case b.Paused != "":
			return apierror.Precondition("%s is paused; resume it or cancel it first", b.Name)
		case ledger.Running(b) || ledger.ReadRechecking(r, b.Id):
			return apierror.Precondition("%s is still running; wait for it or cancel it first", b.Name)
		}
		if plan, err = planRetry(r, name, b, files.copies); err != nil || plan.needs != "" || len(plan.jobs) > 0 {
			return err
		}
		if recalled := len(report.NewRecalls(r).In(b).Holds); recalled > 0 {
			return apierror.Precondition("%s has nothing to retry yet, but %d of its outputs are recalled or rest on one that is; `twinstep report %[1]s` says what to do", b.Name, recalled)
		}
		return nil
	})
	if err != nil || plan.needs != "" || len(plan.jobs) == 0 {
		return &pb.RetryResponse{Needs: plan.needs, Heirs: plan.heirs}, err
	}
	for _, m := range plan.redirected {
		if err := files.check(m, false); err != nil {
			return nil, apierror.Precondition("%w", err)
		}
	}
	options := &pb.BatchOptions{
		Priority: old.Options.GetPriority(), TrustedShare: old.Options.GetTrustedShare(), DrawShare: old.Options.GetDrawShare(), RunMs: old.Options.GetRunMs(),
		LegMs: old.Options.GetLegMs(), LegSteps: old.Options.GetLegSteps(),
	}
	header := describe(&pb.SubmitRequest{Batch: name, Options: options}, plan.jobs)
	header.RetryOf, header.Temporary = old.Id, old.Temporary
	header.ClockSecond = 0 // each job keeps its own
	made := gatherings{}
	for i := 0; i < len(plan.jobs) && !files.repeat; i++ {
		if err := s.regather(ctx, made, plan.jobs[i], plan.swaps[i], files.copies); err != nil {
			return nil, err
		}
	}
	batch, err := s.enter(ctx, header, plan.jobs, files.copies)
	if err != nil {
		return nil, err
	}
	now, err := judgedNow(s.Ledger, batch)
	return &pb.RetryResponse{Batch: now, Heirs: plan.heirs}, err
}

type retryPlan struct {
	jobs []*ledgerpb.StagedJob
	// Their mounts that were gathered, or now name the retry of a wrong output, and have yet to be filled in.
	redirected []*pb.Mount
	// Each job's, for [Lab.regather].
	swaps [][]swap
	// As in a RetryResponse.
	needs string
	heirs []string
}

func planRetry(r ledger.Reader, name string, b *ledgerpb.Batch, copies copies) (plan retryPlan, err error) {
	lab := labs.Of(name)
	retries := map[uint32][]*ledgerpb.Batch{} // by the batch that they repeat
	var made *ledgerpb.Batch
	for _, other := range ledger.ReadBatches(r, nil) {
		if other.Name == name {
			made = other
		}
		if other.RetryOf != 0 && lab.Reaches(other.Name) {
			retries[other.RetryOf] = append(retries[other.RetryOf], other)
		}
	}
	// A call that is repeated must choose the same jobs, whatever they and later retries have made good since.
	earlier := maps.Clone(retries)
	earlier[b.Id] = slices.DeleteFunc(slices.Clone(retries[b.Id]), func(other *ledgerpb.Batch) bool { return made != nil && other.Id >= made.Id })
	heirs, walk, lacking := map[uint32]bool{}, ledger.Walk{}, readUnrepeated(r)
	for _, job := range ledger.ReadJobs(r, b, nil) {
		if lacking.sound(job) {
			continue
		}
		id := ledger.IDOf(job)
		for _, user := range walk.Users(r, id) {
			heirs[user.Batch] = true
		}
		if _, again := lacking.replacement(r, earlier, b, job); lacking.sound(again) && (made == nil || ledger.ReadJobNamed(r, made, job.Name) == nil) {
			continue
		}
		job.Spec = trace.WholeRun(job.Spec) // a retry starts at step 0
		if !ledger.InputsKept(r, job) {
			return plan, errDropped("large inputs or the program", b)
		}
		// A copy of a wrong output gives way to that output, and so to its retry.
		wrong := slices.DeleteFunc(slices.Clone(job.Copied), func(c *pb.Mount) bool {
			_, source := ledger.ReadSource(r, c)
			return !isGathered(c) || !lacking.spoilt(source)
		})
		if len(wrong) > 0 && !standApart(job, wrong) {
			scatter(job)
			wrong = nil
		}
		var swaps []swap
		for _, c := range wrong {
			batch, source := ledger.ReadSource(r, c)
			if batch, source = lacking.replacement(r, retries, batch, source); !lacking.sound(source) {
				return retryPlan{needs: batch.Name}, nil
			}
			c.OutputOf = batch.Name + "/" + source.Name
			m := &pb.Mount{Name: c.Name, From: c.From, OutputOf: c.OutputOf, ChangedNs: c.ChangedNs}
			swaps, plan.redirected = append(swaps, swap{c.Root, m}), append(plan.redirected, m)
		}
		plan.swaps = append(plan.swaps, swaps)
		var copied []*pb.Mount
		for _, c := range job.Copied {
			if _, source := ledger.ReadSource(r, c); !lacking.spoilt(source) && ledger.MayBuildOn(r, c) {
				copied = append(copied, c)
			} else if i := indexOfCopy(job.Spec.Files, c); i >= 0 {
				job.Spec.Files[i] = c
			} else {
				return plan, apierror.Precondition("%s/%s holds its own copy of the output of %s, which has an alarm; submit it anew from a sound one", b.Name, job.Name, c.OutputOf)
			}
		}
		for i, m := range job.Spec.Files {
			batch, source := ledger.ReadSource(r, m)
			if !lacking.spoilt(source) && m.Pack == nil {
				plan.redirected = append(plan.redirected, m)
				continue
			} else if !lacking.spoilt(source) {
				copies.leaveOut(m, func(r ledger.Reader) []byte { return ledger.ReadJob(r, id).Spec.Files[i].Pack.Inline })
				continue
			}
			m.ChangedNs = timeOfOutput(m, source) // the replacement must be no newer, beside the job's other inputs
			if batch, source = lacking.replacement(r, retries, batch, source); !lacking.sound(source) {
				return retryPlan{needs: batch.Name}, nil
			}
			m.OutputOf, m.Pack = batch.Name+"/"+source.Name, nil
			plan.redirected = append(plan.redirected, m)
		}
		plan.jobs = append(plan.jobs, &ledgerpb.StagedJob{Name: job.Name, Spec: job.Spec, RunMs: job.RunMs, Cells: job.Cells, LegPlan: job.LegPlan, Copied: copied})
	}
	for _, id := range slices.Sorted(maps.Keys(heirs)) {
		// A submission that was never finished leaves its jobs among the users.
		if heir := ledger.ReadBatchByID(r, id); heir != nil && ledger.FullyStaged(heir) && lab.Reaches(heir.Name) {
			plan.heirs = append(plan.heirs, heir.Name)
		}
	}
	return plan, nil
}

// replacement follows a job through the retries of its batch, and through theirs. It returns
// the first run of it that is sound or, if there is none, the last that there is.
func (u unrepeated) replacement(r ledger.Reader, retries map[uint32][]*ledgerpb.Batch, b *ledgerpb.Batch, job *ledgerpb.Job) (*ledgerpb.Batch, *ledgerpb.Job) {
	for queue := slices.Clone(retries[b.Id]); len(queue) > 0 && !u.sound(job); queue = queue[1:] {
		if again := ledger.ReadJobNamed(r, queue[0], job.Name); again != nil {
			b, job = queue[0], again
			queue = append(queue, retries[b.Id]...)
		}
	}
	return b, job
}

// unrepeated has the jobs whose outputs no run since an upgrade has given again, and those that were built on a doubted one.
// Nothing can clear them, so a retry takes them for jobs with an alarm.
type unrepeated map[ledger.JobID]bool

func readUnrepeated(r ledger.Reader) unrepeated {
	jobs, walk := unrepeated{}, ledger.Walk{}
	var queue []ledger.JobID
	for id, recall := range ledger.ReadPendingRecalls(r, 0) {
		id = id.Or(recall.LegOf)
		if jobs[id] = jobs[id] || recall.Obstacle == game.Unrepeated; recall.Obstacle == game.Unrepeated && recall.Checking {
			queue = append(queue, walk.Users(r, id)...)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		if id := queue[0]; !jobs[id] {
			jobs[id], queue = true, append(queue, walk.Users(r, id)...)
		}
	}
	return jobs
}

func (u unrepeated) spoilt(job *ledgerpb.Job) bool {
	return job != nil && (job.Alarm || u[ledger.IDOf(job)])
}

func (u unrepeated) sound(job *ledgerpb.Job) bool {
	return job.Result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED && !u.spoilt(job)
}
