package native

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/program/fingerprint"
	"github.com/twinstep/twinstep/internal/sandbox/abi"
)

const (
	// The parts of the batch area, after its request.
	marksAt, marksBytes   = 256, 1020 << 10
	copiesAt, copiesBytes = 1024 << 10, 640 << 10
	batchBytes            = copiesAt + copiesBytes

	batchFunction = uint64(abi.Funcs)

	// A run that keeps checkpoints has at least about this many batches. A restart loses the one that is under way.
	leastBatches = 16
)

// batching is an instance whose process runs ahead, as far as its plan allows. Its
// methods then answer from the marks and the copies that the process has left.
//
// The program can see its batches, so they follow from the plans alone, and none is ever cut short. Otherwise real
// time would get into the process, and a worker could not repeat its own run to see whether the program is to blame.
type batching struct {
	program.Instance // takes one step at a time
	process          *process
	report           func(state uint64) // see [program.Job.Rebuilt]; it may be nil
	checking         bool

	plan      program.Plan
	served    uint64 // steps of the plan
	untilSave uint64 // steps until the plan next allows it; for never, it counts down from 0

	// Of the latest batch:
	marks       []byte // those that have not been served
	markBytes   int
	copies      []byte // from the next to be served on
	implausible bool   // its last step's sums were
	failure     error  // of the step after its last

	// Of the step that was served last, if it was part of a batch. The copy is of its state.
	mark, copy []byte
}

func (m *batching) Expect(plan program.Plan) { m.plan, m.served, m.untilSave = plan, 0, plan.FirstSave }

func (m *batching) Step() error {
	if len(m.marks) == 0 {
		if batched, err := m.refill(); err != nil {
			return err
		} else if !batched {
			return m.Instance.Step()
		}
	}
	return m.serve()
}

func (m *batching) StepWith(sums []byte) (plausible bool, err error) {
	if len(m.marks) == 0 {
		if batched, err := m.refill(); err != nil {
			return false, err
		} else if !batched {
			return m.Instance.StepWith(sums)
		}
	}
	err = m.serve()
	return len(m.marks) > 0 || !m.implausible, err
}

// serve moves on to the next mark. Where the state may be saved, it checks the
// process's fingerprint: a worker must not commit to marks that the referee would not find.
func (m *batching) serve() error {
	m.mark, m.marks, m.copy = m.marks[:m.markBytes], m.marks[m.markBytes:], nil
	m.served++
	if m.untilSave--; m.untilSave != 0 {
		return nil
	}
	m.copy, m.untilSave = m.Instance.Memory(), m.plan.SaveEvery
	if size := len(m.copy); size <= copiesBytes {
		m.copy, m.copies = m.copies[:size], m.copies[size:]
	}
	if fingerprint.Of(m.copy) != m.Fingerprint() {
		return errSpoiled
	}
	return nil
}

func (m *batching) AppendMarks(marks []byte, n uint64, fingerprintBytes int) ([]byte, uint64) {
	if len(m.marks) == 0 {
		return marks, 0
	}
	n = min(n, uint64(len(m.marks)/m.markBytes)-1, m.untilSave-1)
	from, at, size := m.marks, len(marks), m.markBytes-8+fingerprintBytes
	end := at + int(n)*size
	// Whole words are copied, and the next mark overwrites what is too much.
	marks = slices.Grow(marks, end+16-at)[:end+16]
	for le := binary.LittleEndian; at < end; at, from = at+size, from[m.markBytes:] {
		le.PutUint64(marks[at:], le.Uint64(from))
		for i := 8; i < m.markBytes; i += 8 {
			le.PutUint64(marks[at+fingerprintBytes+i-8:], le.Uint64(from[i:]))
		}
	}
	if n > 0 {
		m.mark, m.copy = m.marks[int(n-1)*m.markBytes:][:m.markBytes], nil
	}
	m.marks, m.served, m.untilSave = from, m.served+n, m.untilSave-n
	return marks[:end], n
}

// refill has the process take the next steps of the plan. It reports whether it took any.
func (m *batching) refill() (batched bool, err error) {
	m.mark, m.copy = nil, nil
	if m.failure != nil || m.served >= m.plan.Steps {
		return false, m.failure
	}
	r := m.nextBatch()
	p := m.process
	m.markBytes = 8 + int(r.sumsBytes)
	marks := p.batchArea[marksAt:][:int(r.steps)*m.markBytes]
	for i := range r.steps * r.givenSums {
		copy(marks[int(i)*m.markBytes+8:][:r.sumsBytes], m.plan.Sums(m.served+i))
	}

	status, err := m.run(r)
	taken := min(p.request.taken, r.steps)
	if m.implausible = err == nil && r.givenSums != 0 && int32(status) == abi.Implausible; !m.implausible {
		err = abi.Check(p, status, err) // which may run the program once more
	}
	// Until now, the program could change any of its marks. So if it was stopped for a reason
	// that may not come again, that must come out. The marks only say at which step it was.
	unrepeatable := errors.Is(err, program.ErrUnrepeatable)
	if errors.Is(err, program.ErrUnfit) || unrepeatable && m.checking {
		return false, err
	} else if unrepeatable {
		taken = min(taken, r.steps-1)
	}
	m.marks, m.copies, m.failure = marks[:int(taken)*m.markBytes], p.batchArea[copiesAt:], err
	if len(m.marks) == 0 && m.failure == nil {
		m.failure = errSpoiled
	}
	if len(m.marks) == 0 {
		return false, m.failure
	}
	return true, nil
}

// run has the process carry out a batch. Each step has its own limit on time, and slow ones report progress.
func (m *batching) run(r request) (status uint64, err error) {
	p := m.process
	var seen uint64
	p.movedOn = func() bool {
		taken := min(p.request.taken, r.steps)
		if taken <= seen {
			return false
		}
		if seen = taken; m.report != nil {
			m.report(m.plan.From + m.served + taken)
		}
		return true
	}
	p.jailed.Alarm = 1 // at every tick
	defer func() { p.movedOn, p.jailed.Alarm = nil, 0 }()
	p.post(r)
	return p.resume(p.stepLimit)
}

var errSpoiled = errors.New("it has written outside its state, or changed twinstep.c")

// nextBatch asks for as many steps as there is room for their marks and copies.
func (m *batching) nextBatch() request {
	p := m.process
	r := request{
		function: batchFunction, a: p.allocated[stateArea], b: p.allocated[sumsArea],
		stateBytes: uint64(len(m.Instance.Memory())), sumsBytes: uint64(len(m.Instance.Sums())),
		marks: p.areas[batchArea].Addr + marksAt, copies: p.areas[batchArea].Addr + copiesAt,
	}
	r.steps = min(m.plan.Steps-m.served, marksBytes/(8+r.sumsBytes))
	if m.plan.Sums != nil && r.sumsBytes > 0 {
		r.givenSums = 1
	}
	if m.plan.FirstSave != 0 {
		r.steps = min(r.steps, max((m.plan.From+m.plan.Steps)/leastBatches, m.plan.SaveEvery))
	}
	switch fitting := copiesBytes / r.stateBytes; {
	case m.plan.FirstSave == 0:
	case fitting == 0:
		r.steps = min(r.steps, m.untilSave) // and the state itself is saved
	default:
		r.firstCopy, r.copyEvery = m.untilSave, m.plan.SaveEvery
		r.steps = min(r.steps, r.firstCopy+(fitting-1)*r.copyEvery)
	}
	return r
}

func (m *batching) Sums() []byte {
	if m.mark == nil {
		return m.Instance.Sums()
	}
	return m.mark[8:]
}

func (m *batching) Fingerprint() uint64 {
	if m.mark == nil {
		return m.Instance.Fingerprint()
	}
	return binary.LittleEndian.Uint64(m.mark)
}

func (m *batching) Save(bool) ([]byte, error) {
	if m.copy != nil {
		return m.copy, nil
	}
	return m.Memory(), nil
}

func (m *batching) Memory() []byte {
	if len(m.marks) > 0 {
		panic("native: the state was asked for at a step that the plan did not name")
	}
	if m.mark != nil {
		copy(m.Instance.Sums(), m.Sums())
	}
	m.mark, m.copy = nil, nil // the caller may change the state
	return m.Instance.Memory()
}

func (m *batching) Restore(from io.Reader) error {
	m.plan, m.marks, m.mark, m.copy = program.Plan{}, nil, nil, nil
	return m.Instance.Restore(from)
}
