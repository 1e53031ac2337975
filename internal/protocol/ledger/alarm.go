package ledger

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A job can be given an accepted job's output as its input. If that output turns out
// to be wrong, then so is the job, however well it was run. So an alarm goes to every
// job that was built on the alarmed one, and no new job may be.

// Alarmed reports whether a job has an alarm.
func Alarmed(r Reader, id JobID) bool {
	_, raised := r.Get(alarms.key().job(id))
	return raised
}

// spreadAlarm is for a job whose own run has been shown to be wrong.
func (t *tx) spreadAlarm(job *ledgerpb.Job, reason string) {
	alarm := &pb.Alarm{Reason: reason}
	for _, a := range job.Attempts {
		w := t.Worker(game.Culprit(job, a).Worker)
		if name := w.Owner + "/" + w.Name; game.HoldsAccepted(job, a) && !slices.Contains(alarm.Workers, name) {
			alarm.Workers = append(alarm.Workers, name)
		}
	}
	t.store.Set(notAccepted.key().job(RunOf(job)), nil)
	t.raiseAlarm(RunOf(job), alarm)
}

// raiseAlarm gives a job its alarm, unless it has one, and passes that on to the
// jobs that use its output.
func (t *tx) raiseAlarm(id JobID, alarm *pb.Alarm) {
	type pending struct {
		id    JobID
		alarm *pb.Alarm
	}
	walk := Walk{}
	for queue := []pending{{id, alarm}}; len(queue) > 0; queue = queue[1:] {
		id, alarm := queue[0].id, queue[0].alarm
		job := t.findJob(id)
		if job == nil || job.Alarm {
			continue // nil if its submission was never finished
		}
		t.turn(job).Alarm(alarm)
		source := alarm.Batch + "/" + alarm.Job
		for _, user := range walk.Users(t.store, id) {
			if !Alarmed(t.store, user) {
				queue = append(queue, pending{user, &pb.Alarm{BuiltOn: source, Reason: "it was built on " + source + ", which has an alarm"}})
			}
		}
	}
}

// logAlarm fills in the names, the accepted result and the time. It stores the job without opening it.
func (t *tx) logAlarm(job *ledgerpb.Job, alarm *pb.Alarm) {
	id, b := IDOf(job), t.batchOf(job)
	b.Alarms++
	put(t.store, batches.key().u32(b.Id), b)
	alarm.Batch, alarm.Job, alarm.Accepted, alarm.RaisedMs = b.Name, job.Name, job.Result, t.nowMs
	put(t.store, alarms.key().job(id), alarm)
	t.log(statement.OfAlarm(job.Spec, alarm))
	put(t.store, jobs.key().job(id), job)
	if t.jobs[id] != nil && job.Spec.Leg != nil { // a run in legs goes no further
		t.reconsider(job)
	}
}

// anyJob is the index under which those jobs are listed that may have any output of a batch.
const anyJob = math.MaxUint32

// IsWholeBatch reports whether an item of copied names all of a batch, as BATCH/.
func IsWholeBatch(m *pb.Mount) bool {
	_, job, found := strings.Cut(m.OutputOf, "/")
	return found && job == ""
}

// A Walk goes from jobs to those that were built on them. It has the batches that it has been to.
type Walk map[uint32]bool

// Users returns the jobs that were given a job's output. The list outlives any drop.
// Those that name its whole batch come only once in a walk, or two large nights would cost the product of their sizes.
func (w Walk) Users(r Reader, id JobID) []JobID {
	ids := readJobIDs(r, users.key().job(id))
	if !w[id.Batch] {
		w[id.Batch] = true
		ids = append(ids, readJobIDs(r, users.key().job(JobID{id.Batch, anyJob}))...)
	}
	return ids
}

// ReadSource returns the job whose output a mount is, and its batch, or nil.
func ReadSource(r Reader, m *pb.Mount) (*ledgerpb.Batch, *ledgerpb.Job) {
	batch, name, _ := strings.Cut(m.OutputOf, "/")
	b := ReadBatch(r, batch)
	if b == nil {
		return nil, nil
	}
	return b, ReadJobNamed(r, b, name)
}

// sources returns the jobs whose outputs a job uses, or has copies of.
func (t *tx) sources(job *ledgerpb.StagedJob) (ids []JobID) {
	for _, m := range slices.Concat(job.Spec.GetFiles(), job.Copied) {
		if m.OutputOf != "" {
			b, source := ReadSource(t.store, m)
			id := JobID{source.GetBatch(), source.GetIndex()}
			if IsWholeBatch(m) {
				id = JobID{b.GetId(), anyJob}
			}
			ids = append(ids, id)
		}
	}
	return ids
}

// IsCopy reports whether an input is the uploaded file that an item of copied is about.
func IsCopy(m, copied *pb.Mount) bool {
	return m.OutputOf == "" && m.Name == copied.Name && bytes.Equal(m.Root, copied.Root)
}

// Unread returns an earlier job's output that an accepted job was given, from the cluster or as the lab's copy, and never read, or nil.
func Unread(job *ledgerpb.Job) *pb.Mount {
	for i, m := range job.GetSpec().GetFiles() {
		if job.Result.GetFiles().GetMountsRead()&(1<<i) != 0 {
			continue
		} else if m.OutputOf != "" {
			return m
		}
		for _, c := range job.Copied {
			if IsCopy(m, c) {
				return c
			}
		}
	}
	return nil
}

// unreadAncestor names an ancestor that has left an output unread. Each job hands that on, since a chain can be too long to search.
func (t *tx) unreadAncestor(job *ledgerpb.StagedJob) string {
	for _, m := range slices.Concat(job.Spec.GetFiles(), job.Copied) {
		if m.OutputOf == "" {
			continue
		}
		b, source := ReadSource(t.store, m)
		if IsWholeBatch(m) && b.GetUnreadBy() != "" {
			return b.UnreadBy
		} else if name := unreadBy(b, source); name != "" {
			return name
		}
	}
	return ""
}

// unreadBy names an accepted job, or its ancestor, if that has left an output unread.
func unreadBy(b *ledgerpb.Batch, job *ledgerpb.Job) string {
	if job.GetBuiltOnUnread() == "" && Unread(job) != nil {
		return b.GetName() + "/" + job.Name
	}
	return job.GetBuiltOnUnread()
}

// unfounded reports whether a job uses an output that has an alarm, or is no longer kept. The API has already
// checked this, but the output's state may have changed since.
func (t *tx) unfounded(job *ledgerpb.StagedJob) bool {
	gone := func(m *pb.Mount) bool {
		return m.OutputOf != "" && content.IsBlob(m.Pack) && ReadBlob(t.store, m.Pack.Sha256) == nil
	}
	wrong := func(m *pb.Mount) bool { return !MayBuildOn(t.store, m) }
	return slices.ContainsFunc(job.Spec.GetFiles(), gone) || slices.ContainsFunc(slices.Concat(job.Spec.GetFiles(), job.Copied), wrong)
}

// MayBuildOn reports whether a new job may have an input or a copy, as far as alarms go. Later alarms are passed on to the job.
// So each earlier one must either refuse it, or be one that the submitter has seen and left out of its copy of a batch.
func MayBuildOn(r Reader, m *pb.Mount) bool {
	if m.OutputOf == "" {
		return true
	}
	b, source := ReadSource(r, m)
	if IsWholeBatch(m) {
		return b.GetAlarms() <= m.AlarmsLeftOut
	}
	return source == nil || !Alarmed(r, IDOf(source))
}

// ReadAlarms lists the alarms on b, or on every batch if b is nil.
func ReadAlarms(r Reader, b *ledgerpb.Batch, page []byte) iter.Seq2[[]byte, *pb.Alarm] {
	return scan[pb.Alarm](r, alarms.within(b.GetId()), page)
}
