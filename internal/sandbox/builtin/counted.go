package builtin

import (
	"sync/atomic"

	"github.com/twinstep/twinstep/internal/protocol/program"
)

// Counted returns p, with each instance adding the steps that it took to total
// when it is closed.
func Counted(p program.Program, total *atomic.Uint64) program.Program { return counted{p, total} }

type counted struct {
	program.Program
	total *atomic.Uint64
}

func (c counted) Start(job program.Job) (program.Instance, error) {
	m, err := c.Program.Start(job)
	if err != nil {
		return nil, err
	}
	return &countedInstance{Instance: m, total: c.total}, nil
}

type countedInstance struct {
	program.Instance
	total *atomic.Uint64
	steps uint64
}

func (m *countedInstance) Step() error {
	m.steps++
	return m.Instance.Step()
}

func (m *countedInstance) StepWith(sums []byte) (plausible bool, err error) {
	m.steps++
	return m.Instance.StepWith(sums)
}

func (m *countedInstance) Close() {
	m.total.Add(m.steps)
	m.Instance.Close()
}
