package native

import (
	"context"
	"errors"
	"time"

	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/internal/abi"
)

// A sizer is a goroutine with a process that is asked about one input after another.
// A batch has too many inputs to start a process for each, and a size decides
// nothing that a run does not check.
type sizer struct {
	inputs  chan sizing
	results chan sized
	retire  *time.Timer
}

type sizing struct {
	ctx   context.Context
	input []byte
}

type sized struct {
	size int
	err  error
}

const maxSizerIdleTime = time.Second

func (b bound) StateSize(input []byte) (int, error) {
	if r := roomFor(input); r != usualRoom {
		p, err := b.start(b.ctx, r)
		if err != nil {
			return 0, err
		}
		return abi.SizeOf(p, input)
	}
	b.sizing.Lock()
	defer b.sizing.Unlock()
	s := b.sizer
	if s == nil || !s.retire.Stop() {
		s = &sizer{inputs: make(chan sizing), results: make(chan sized)}
		b.sizer = s
		go s.serve(b.Executable)
	}
	s.inputs <- sizing{b.ctx, input}
	result := <-s.results
	s.retire = time.AfterFunc(maxSizerIdleTime, func() { close(s.inputs) })
	return result.size, result.err
}

func (s *sizer) serve(e *Executable) {
	var p *process
	ask := func(job sizing) (r sized) {
		if p == nil {
			if p, r.err = e.start(job.ctx, usualRoom); r.err != nil {
				return r
			}
			p.release()
		}
		stop := context.AfterFunc(job.ctx, p.jailed.Kill)
		r.size, r.err = abi.SizeOf(reused{p}, job.input)
		if !stop() || r.err != nil && !errors.Is(r.err, program.ErrRefused) {
			p.Close()
			p = nil
		}
		return r
	}
	for job := range s.inputs {
		used := p != nil
		result := ask(job)
		if used && result.err != nil { // Earlier inputs may have spoiled it, or used its memory up.
			if p != nil {
				p.Close()
				p = nil
			}
			result = ask(job)
		}
		s.results <- result
	}
	if p != nil {
		p.Close()
	}
}

// reused is a process whose input area is given out again and again.
type reused struct{ *process }

func (r reused) Alloc(size int) ([]byte, uint64, error) {
	r.nextArea = inputArea
	memory, address, err := r.process.Alloc(size)
	clear(memory)
	return memory, address, err
}

func (reused) Close() {}
