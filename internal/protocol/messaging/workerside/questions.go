package workerside

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// Replies run beside the slots, since the referee will not wait for a run.
	maxReplies = 8
	maxUploads = 2

	// An answer stays in memory until the log has it. These bound how many
	// there are, and the size of the large states that they are about. Beside
	// those, one answer at a time may be about states that are larger still, and one more if it is quick.
	maxAnswers         = 128
	maxLargeStateBytes = 16 << 20

	uploadRetry = 500 * time.Millisecond
	// An answer for which a node has no room keeps its place for this long, or for as long as it took to make.
	leastTurn = 3 * time.Second
)

// A question is an ask in the latest orders, and what has been done about it.
type question struct {
	ask  *pb.Ask
	task *pb.Task

	reply    ID
	answer   *pb.Answer
	states   [][]byte // nil unless the answer names a blob
	hasBlobs bool

	upload   ID
	uploaded bool // to the current node
	retryAt  time.Time

	begunAt, refusedAt time.Time
	gaveWayAt          time.Time // the line is in this order

	news news
}

func (q *question) begun() bool    { return q.reply != None || q.answer != nil }
func (q *question) sendable() bool { return q.answer != nil && (!q.hasBlobs || q.uploaded) }

func (q *question) largeStateBytes() uint64 {
	if n := resources.StateBytes(q.task.GetSpec()); n > content.MaxInlineBytes {
		return n
	}
	return 0
}

func (q *question) isPart() bool {
	return q.ask.GetQuestion().GetKind() == pb.QuestionKind_QUESTION_KIND_PART
}

// hasAtHand reports whether an answer takes no state, or only one that is on the disk already. It then waits for no other.
func (a *Planner) hasAtHand(q *question) bool {
	if q.ask.GetQuestion().GetPart() != nil {
		t := a.attempt(q.ask.Attempt)
		return t != nil && t.hasParts
	}
	return resources.IsSlight(q.task.GetSpec(), q.ask.GetQuestion())
}

// quick reports whether the answer is about an executable and takes none of its steps, like most
// deliveries. Such answers have a line of their own, or they would wait minutes for each replay.
func (q *question) quick() bool {
	spec := q.task.GetSpec()
	return program.KindOf(spec) == program.Executable && trace.ReplayTime(spec, q.ask.GetQuestion(), time.Hour) == 0
}

// Replied ends a [Reply] with its signed answer. states[i] is what
// answer.States[i] names. It reports whether the answer is still wanted.
func (a *Planner) Replied(id ID, answer *pb.Answer, states [][]byte) (wanted bool) {
	a.end(id)
	q := find(a.questions, func(q *question) bool { return q.reply == id })
	if q == nil {
		return false
	}
	q.reply, q.answer = None, answer
	if trace.MayUpload(q.ask.GetQuestion()) && len(content.AnswerBlobs(answer)) > 0 {
		q.states, q.hasBlobs = states, true
	}
	if t := a.attempt(q.ask.Attempt); t != nil && (len(answer.Parts) > 0 || content.IsBlob(answer.Chunks)) {
		t.hasParts = len(answer.Parts) > 0 || q.isPart()
	}
	return true
}

// Uploaded ends an [Upload], and says whether the node took all of it.
func (a *Planner) Uploaded(now time.Time, id ID, ok bool) {
	a.end(id)
	if q := find(a.questions, func(q *question) bool { return q.upload == id }); q != nil {
		q.upload, q.uploaded, q.retryAt = None, ok, now.Add(a.jitter(uploadRetry))
	}
}

// Spoiled ends an [Upload] whose bytes this machine's disk has damaged. The signed answer that says so replaces the one that named them.
func (a *Planner) Spoiled(id ID, unavailable *pb.Answer) {
	a.end(id)
	if q := find(a.questions, func(q *question) bool { return q.upload == id }); q != nil {
		q.upload, q.answer, q.states, q.hasBlobs = None, unavailable, nil, false
	}
}

// NoRoomFor ends an [Upload] that the node's disk could not take. That may last for hours, while smaller answers would
// fit. So such answers take turns with those that wait. It reports whether this one is forgotten, to be made again.
func (a *Planner) NoRoomFor(now time.Time, id ID) (forgotten bool) {
	q := find(a.questions, func(q *question) bool { return q.upload == id })
	if a.Uploaded(now, id, false); q == nil || q.isPart() { // which is in no line
		return false
	}
	q.refusedAt = cmp.Or(q.refusedAt, now)
	if now.Sub(q.refusedAt) < max(leastTurn, q.refusedAt.Sub(q.begunAt)) || find(a.questions, func(q *question) bool { return !q.begun() }) == nil {
		return false
	}
	*q = question{ask: q.ask, task: q.task, gaveWayAt: now}
	a.lineUp()
	return true
}

func (a *Planner) lineUp() {
	slices.SortStableFunc(a.questions, func(p, q *question) int { return p.gaveWayAt.Compare(q.gaveWayAt) })
}

func (a *Planner) matchQuestions(asks []*pb.Ask, tasks map[uint64]*pb.Task) {
	before := a.questions
	a.questions = nil
	index := make(map[uint64]int, len(before))
	for i, q := range before {
		index[q.ask.Attempt] = i
	}
	for _, ask := range asks {
		task := tasks[ask.Attempt]
		if t := a.attempt(ask.Attempt); task == nil && t != nil {
			task = t.task
		}
		if i, ok := index[ask.Attempt]; ok && before[i].is(ask, task) {
			a.questions = append(a.questions, before[i])
			before[i] = nil
			delete(index, ask.Attempt)
		} else if task != nil {
			a.questions = append(a.questions, &question{ask: ask, task: task})
		}
	}
	a.lineUp()
	for _, q := range before {
		if q != nil {
			a.stop(&q.reply)
			a.stop(&q.upload)
		}
	}
}

func (q *question) is(ask *pb.Ask, task *pb.Task) bool {
	return proto.Equal(q.ask, ask) && (task == nil || proto.Equal(q.task, task))
}

func (a *Planner) planReplies(now time.Time) {
	var answers, sending, slight int
	var largeBytes uint64
	huge := map[bool]int{} // by whether they are quick
	count := func(q *question) {
		if a.hasAtHand(q) {
			if q.answer == nil {
				slight++
			}
			return
		}
		answers++
		switch n := q.largeStateBytes(); {
		case q.sendable() && q.quick(): // it holds no state, so the next need not wait for the log
		case n <= maxLargeStateBytes:
			largeBytes += n
		case q.answer != nil && !q.quick() && program.KindOf(q.task.GetSpec()) == program.Executable: // it holds only disk
			sending++
		default:
			huge[q.quick()]++
		}
	}
	hasRoom := func(q *question) bool {
		switch n := q.largeStateBytes(); {
		case a.hasAtHand(q):
			return slight < maxReplies
		case answers >= maxAnswers || a.count(replying)-slight >= maxReplies:
			return false
		case n <= maxLargeStateBytes:
			return largeBytes+n <= maxLargeStateBytes
		case q.quick() || q.isPart() || !trace.MayUpload(q.ask.GetQuestion()): // a dispute waits for no upload
			return huge[q.quick()] < a.hugeAnswers(q)
		}
		return huge[false]+sending < a.hugeAnswers(q)
	}
	for _, q := range a.questions {
		if q.begun() {
			count(q)
		}
	}
	for _, q := range a.questions {
		switch {
		case q.begun():
			a.planUpload(now, q)
		case !hasRoom(q):
		default:
			count(q)
			from := a.traceFor(q.ask)
			q.reply, q.begunAt = a.begin(replying, from), now
			a.leaseTo(q.task.Spec, 0)
			a.do(Reply{q.reply, from, q.task, q.ask})
		}
	}
}

// hugeAnswers returns how many answers like this one may be under way at once. An
// executable's states wait on the disk, so its answer takes only what a run does.
func (a *Planner) hugeAnswers(q *question) int {
	if program.KindOf(q.task.GetSpec()) == program.Executable && a.cfg.MemoryBytes == 0 {
		return max(a.cfg.Slots/2, 1)
	}
	return 1
}

// traceFor returns the trace that an ask is about. After a crash the worker may
// have run the attempt again, and a trace with another root must not answer.
func (a *Planner) traceFor(ask *pb.Ask) ID {
	if t := a.attempt(ask.Attempt); t != nil && bytes.Equal(t.commitment.GetRoot(), ask.Root) {
		return t.trace
	}
	return None
}

func (a *Planner) planUpload(now time.Time, q *question) {
	if q.hasBlobs && !q.uploaded && q.upload == None && a.link.up && a.hasLaneFor(q) && a.due(now, q.retryAt) {
		from := a.traceFor(q.ask)
		q.upload = a.begin(uploading, from)
		a.do(Upload{q.upload, q.answer.States, q.states, content.PackBlobs(q.answer), q.answer.Output, len(q.answer.PausedState) > 0, from, q.task, q.ask})
	}
}

// hasLaneFor reports whether an upload may begin. Parts have lanes of their own, or each would wait for an output.
func (a *Planner) hasLaneFor(q *question) bool {
	parts := 0
	for _, other := range a.questions {
		if other.upload != None && other.isPart() {
			parts++
		}
	}
	if q.isPart() {
		return parts < maxUploads
	}
	return a.count(uploading)-parts < maxUploads
}
