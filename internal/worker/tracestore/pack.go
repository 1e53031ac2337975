package tracestore

import (
	"errors"
	"os"
)

// A new file costs more than a brief run, and such runs come by the dozen. So a
// trace store that has a few files and none to spare appends small traces to a pack,
// each laid out as in a file of its own. A pack is never written over, and is
// deleted with its last trace.
const (
	packSuffix      = ".pack"
	filesBeforePack = 2
	fullPackBytes   = 1 << 20
)

// A pack's counts are guarded by the trace store's lock.
type pack struct {
	path      string
	sizeBytes int64
	traces    int
}

// pack appends a whole trace to the open pack.
func (s *Store) pack(data []byte) (file, error) {
	s.packing.Lock() // a gap would hide every later trace from Open
	defer s.packing.Unlock()
	place := s.reserve(int64(len(data)))
	f, err := s.create(place.pack.path)
	if err == nil {
		_, err = f.WriteAt(data, place.offset)
		err = errors.Join(err, f.Close())
	}
	if err != nil {
		s.mu.Lock()
		s.open = nil
		s.mu.Unlock()
	}
	return place, err
}

func (s *Store) reserve(sizeBytes int64) file {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil || s.open.traces == 0 || s.open.sizeBytes >= fullPackBytes {
		s.lastName++
		s.open = &pack{path: s.path(s.lastName) + packSuffix}
	}
	place := file{pack: s.open, offset: s.open.sizeBytes, sizeBytes: sizeBytes}
	s.open.sizeBytes += sizeBytes
	s.open.traces++
	return place
}

// unpack needs the trace store's lock to be held.
func (s *Store) unpack(p *pack) {
	if p.traces--; p.traces == 0 {
		s.removals.Go(func() { os.Remove(p.path) })
	}
}

// readPack returns the traces in a pack, up to the first that is torn.
func readPack(path string) (traces []*Trace) {
	for p := (&pack{path: path}); ; p.traces++ {
		t, end, err := read(path, p.sizeBytes)
		if err != nil {
			return traces
		}
		t.file = file{pack: p, offset: p.sizeBytes, sizeBytes: end - p.sizeBytes}
		traces, p.sizeBytes = append(traces, t), end
	}
}
