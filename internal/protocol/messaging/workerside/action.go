package workerside

import pb "github.com/twinstep/twinstep/proto/twinstep/v1"

// An ID names one piece of work, and the trace that a [Run] leaves. An
// attempt's own id would not do: a stopped run can outlive its successor's
// start, and a cluster restored from a backup gives out attempt ids again.
type ID uint64

// None is the ID of nothing. Others count from 1.
const None ID = 0

// An Action is something for the driver to do. Each one that has an ID field
// and is not a [Stop] begins work, which the driver must end with exactly one
// event.
type Action interface{ action() }

// Fetch brings those of a task's inputs that are blobs within reach. It ends with
// [Planner.Fetched] or [Planner.Failed].
type Fetch struct {
	ID   ID
	Task *pb.Task
}

// Run computes a trace. It ends with [Planner.Finished], after which the driver
// keeps the trace under ID, or with [Planner.Failed].
type Run struct {
	ID   ID
	Task *pb.Task
	// Resume is an unfinished trace to carry on, or None. It becomes the run's,
	// and is never freed by its old ID.
	Resume ID
	// Checkpoints is the most that there is disk for, if the job is an executable's.
	Checkpoints int
	// Hints are those that it is to give, with [Planner.Hinted], or that a [Piece] may start from.
	Hints *pb.Hints
}

// Probe computes a root and keeps nothing. It ends with [Planner.Probed].
type Probe struct {
	ID   ID
	Task *pb.Task
}

// Reply answers a question from a trace, or as unavailable if Trace is [None].
// It ends with [Planner.Replied].
type Reply struct {
	ID    ID
	Trace ID
	Task  *pb.Task
	Ask   *pb.Ask
}

// Upload gives the current node those of States that are blobs. Bytes[i] is
// what States[i] names. The Packs are blobs that come from Trace, and from the latest reply
// from it. It ends with [Planner.Uploaded], [Planner.NoRoomFor] or [Planner.Spoiled].
type Upload struct {
	ID     ID
	States []*pb.Content
	Bytes  [][]byte
	Packs  []*pb.Content
	Output *pb.Content // the one among them that is the job's output, if any
	// EndsLeg says that the output is a whole state, and so has much in common with the one that its leg started from.
	EndsLeg bool
	Trace   ID
	Task    *pb.Task
	Ask     *pb.Ask
}

// Stop cuts work short. The work still has to end: with [Planner.Stopped], or
// with its usual event if it was too late to stop it.
type Stop struct{ ID ID }

// Free discards a trace. No reply or upload is reading it.
type Free struct{ Trace ID }

// Send sends a report, or loses it.
type Send struct{ Report *pb.Report }

// Move gives up on the current node. The driver closes the stream and calls
// [Planner.Disconnected], as if the stream had broken.
type Move struct{}

// Leave says that a draining worker may exit.
type Leave struct{ Reason Reason }

func (Fetch) action()  {}
func (Run) action()    {}
func (Probe) action()  {}
func (Reply) action()  {}
func (Upload) action() {}
func (Stop) action()   {}
func (Free) action()   {}
func (Send) action()   {}
func (Move) action()   {}
func (Leave) action()  {}
