// Package logbook is a small program with files, for testing the protocol on any
// system. Like an executable's, its state is a digest that names chunks.
//
// Each step reads the next bytes of the file "forcing", mixes them into one place in
// its memory, and adds a line to "out/log". Every tenth step it replaces "restart".
// The first step also writes "out/dump". Its arguments are the sizes of its memory and
// of that dump, in chunks, and the step in which it exits.
package logbook

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program"
)

// ForcingBytes is how much of "forcing" each step reads.
const ForcingBytes = 1000

// Program is the logbook.
type Program struct{}

// StateSize implements [program.Program].
func (Program) StateSize([]byte) (int, error) { return 2*chunk.RefBytes + 8, nil }

// Start implements [program.Program].
func (Program) Start(job program.Job) (program.Instance, error) {
	if len(job.Args) != 3 {
		return nil, errors.New("it takes three arguments")
	}
	memoryChunks, memoryErr := strconv.Atoi(job.Args[0])
	dumpChunks, dumpErr := strconv.Atoi(job.Args[1])
	last, lastErr := strconv.ParseUint(job.Args[2], 10, 64)
	m := &instance{job: job, memory: make([]byte, memoryChunks*chunk.MaxBytes), dumpChunks: dumpChunks, last: last}
	return m, errors.Join(memoryErr, dumpErr, lastErr)
}

type instance struct {
	job        program.Job
	dumpChunks int
	memory     []byte
	taken      uint64
	last       uint64
}

func (m *instance) Step() error {
	files := m.job.Files
	var forcing [ForcingBytes]byte
	if _, err := files.ReadAt("forcing", forcing[:], m.taken*ForcingBytes); err != nil {
		return err
	}
	if m.taken++; m.taken == 1 {
		if err := errors.Join(files.Mkdir("out"), files.Create("out/log"), m.dump()); err != nil {
			return err
		}
	}
	mixed := xxh3.HashSeed(forcing[:], m.Fingerprint())
	binary.LittleEndian.PutUint64(m.memory[mixed%uint64(len(m.memory)-8):], mixed)
	line := fmt.Appendf(nil, "%8d %016x\n", m.taken, mixed)
	err := files.WriteAt("out/log", line, (m.taken-1)*uint64(len(line)))
	if m.taken%10 == 0 {
		err = errors.Join(err, files.Create("/tmp/next"), files.WriteAt("/tmp/next", line, 0), files.Rename("/tmp/next", "restart"))
	}
	if err == nil && m.taken == m.last {
		return program.ErrExited
	}
	return err
}

func (m *instance) dump() error {
	noise, piece := rand.NewChaCha8([32]byte{}), make([]byte, chunk.MaxBytes)
	err := m.job.Files.Create("out/dump")
	for i := 0; i < m.dumpChunks && err == nil; i++ {
		noise.Read(piece)
		err = m.job.Files.WriteAt("out/dump", piece, uint64(i*len(piece)))
	}
	return err
}

func (m *instance) Sums() []byte                  { return nil }
func (m *instance) StepWith([]byte) (bool, error) { return true, m.Step() }
func (m *instance) Files() *folder.Folder         { return m.job.Files }
func (m *instance) Memory() []byte                { return m.memory }
func (m *instance) SavedBytes() uint64            { return uint64(len(m.memory)) }
func (m *instance) Close()                        {}

func (m *instance) Fingerprint() uint64 {
	return xxh3.HashSeed(m.memory, m.job.Files.Fingerprint()+m.taken)
}

// A state names the memory and the folder's state, and then counts the steps.
func (m *instance) Save(keep bool) (state []byte, err error) {
	files, err := m.job.Files.Save(keep)
	if err != nil {
		return nil, err
	}
	for _, part := range [][]byte{m.memory, files} {
		ref, err := chunk.SaveBytes(m.job.Chunks, part, keep)
		if err != nil {
			return nil, err
		}
		state = ref.Append(state)
	}
	return binary.LittleEndian.AppendUint64(state, m.taken), nil
}

func (m *instance) Restore(from io.Reader) error {
	var state [2*chunk.RefBytes + 8]byte
	if _, err := io.ReadFull(from, state[:]); err != nil {
		return err
	}
	files := make([]byte, folder.StateBytes)
	names := slices.Collect(slices.Chunk(state[:], chunk.RefBytes))
	for i, part := range [][]byte{m.memory, files} {
		ref, err := chunk.ParseRef(names[i])
		if err == nil {
			_, err = chunk.Open(m.job.Chunks, ref).ReadAt(part, 0)
		}
		if err != nil {
			return err
		}
	}
	m.taken = binary.LittleEndian.Uint64(names[2])
	return m.job.Files.Restore(files)
}
