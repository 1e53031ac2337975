package wasm

import (
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/program"
)

const (
	pageBytes = 64 << 10
	// As much as 32-bit code can address, where this process can address more.
	reservedBytes = min(1<<32, int64(^uint(0)>>2))
)

// A memory grows in place, so that a machine's state never moves.
//
// The standard lets memory.grow fail whenever it likes, and a program could make
// a result of that. Here it never fails: past the bound, or if this machine has
// no more, the call is ended instead.
type memory struct {
	reserved  []byte
	sizeBytes uint64

	ownBytes   uint64 // what the program may use for itself
	extraBytes uint64 // and what has been asked of it for the input and the state
}

func newMemory(ownBytes, initialBytes uint64) (*memory, error) {
	reserved, err := reserve(int(reservedBytes))
	if err != nil {
		return nil, fmt.Errorf("%w: reserving memory: %w", program.ErrUnfit, err)
	}
	m := &memory{reserved: reserved, ownBytes: ownBytes}
	if err := m.grow(initialBytes); err != nil {
		m.Free()
		return nil, err
	}
	return m, nil
}

func errMemory(limitBytes uint64) error {
	return fmt.Errorf("it needs more than its %d MiB of memory", limitBytes>>20)
}

func (m *memory) grow(sizeBytes uint64) error {
	switch {
	case sizeBytes <= m.sizeBytes:
		return nil
	case sizeBytes > m.ownBytes+m.extraBytes:
		return errMemory(m.ownBytes)
	case sizeBytes > uint64(len(m.reserved)):
		return fmt.Errorf("%w: its addresses are too few", program.ErrUnfit)
	}
	if err := commit(m.reserved[m.sizeBytes:sizeBytes]); err != nil {
		return fmt.Errorf("%w: growing memory: %w", program.ErrUnfit, err)
	}
	m.sizeBytes = sizeBytes
	return nil
}

func (m *memory) bytes() []byte { return m.reserved[:m.sizeBytes:m.sizeBytes] }

// Reallocate is wazero's name for growing.
func (m *memory) Reallocate(sizeBytes uint64) []byte {
	if err := m.grow(sizeBytes); err != nil {
		panic(halt{err})
	}
	return m.bytes()
}

// Free may be called twice.
func (m *memory) Free() {
	if m.reserved != nil {
		release(m.reserved)
		m.reserved, m.sizeBytes = nil, 0
	}
}
