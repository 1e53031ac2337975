package home

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

// memoryPacker counts the size of what it is given.
type memoryPacker struct {
	chunk.Map
	size uint64
}

func (p *memoryPacker) AddBytes(data []byte) (chunk.Ref, error) {
	p.size += uint64(len(data))
	return chunk.SaveBytes(p.Map, data, true)
}

func (p *memoryPacker) AddFile(path string) (chunk.Ref, string, error) {
	data, _ := os.ReadFile(path)
	contents, err := p.AddBytes(data)
	return contents, "", err
}

// storedEnvironment has no room in its build, so its executable is stored too.
func storedEnvironment(t *testing.T) (*Recorder, *memoryPacker) {
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		t.Skip("it needs an executable for the jail")
	}
	dir := t.TempDir()
	for name, text := range map[string]string{"conda-meta/history": "https://ada:hunter2@host", "share/table": "rain", "share/hidden": "wind"} {
		os.MkdirAll(filepath.Dir(dir+"/"+name), 0o777)
		os.WriteFile(dir+"/"+name, []byte(text), 0o666)
	}
	root, err := NewRoot(dir, false, nil)
	r, recorderErr := NewRecorder("/bin/sh", nil, nil, Options{Root: root, Hidden: []string{root.Dir + "/share/hidden"}})
	if err := errors.Join(err, recorderErr); err != nil {
		t.Fatal(err)
	}
	p := &memoryPacker{Map: chunk.Map{}}
	if _, err := r.Store(p); err != nil || r.Check() != nil {
		t.Fatal(err, r.Check())
	}
	return r, p
}

func TestAJobFindsWhatIsStoredThoughNoTrialAskedForIt(t *testing.T) {
	r, p := storedEnvironment(t)
	job, text := r.AsSent().ForJob(nil, p), make([]byte, 9)
	if n, err := job.ReadAt(r.Root.Dir+"/share/table", text, 1); string(text[:n]) != "ain" {
		t.Errorf("it reads %q: %v", text[:n], err)
	}
	if names, err := job.List(r.Root.Dir + "/share"); !maps.Equal(names, map[string]Kind{"table": File}) {
		t.Errorf("it lists %v: %v", names, err)
	}
	if _, err := job.ReadAt(r.Root.Dir+"/conda-meta/history", text, 0); err != Unasked(r.Root.Dir+"/conda-meta/history") {
		t.Errorf("the installer's records gave %v", err)
	}
	want, _ := os.ReadFile("/bin/sh")
	if files, err := job.CodeOf(job.Executable, math.MaxUint64); err != nil || !bytes.Equal(files.Executable, want) || len(job.InBuild()) > 0 {
		t.Errorf("its code does not come from the pack: %v", err)
	}
	if _, err := job.CodeOf(job.Executable, uint64(len(want))); err == nil {
		t.Error("its code does not count against its memory")
	}
}

func TestSoftwareThatLacksAnyChunkIsRefused(t *testing.T) {
	r, p := storedEnvironment(t)
	if err := r.CheckStored(p, p.size); err != nil {
		t.Fatal(err)
	} else if r.CheckStored(p, p.size-1) == nil {
		t.Error("it may hold more than its size")
	}
	for digest := range p.Map {
		others := maps.Clone(p.Map)
		if delete(others, digest); !errors.Is(r.CheckStored(others, p.size), chunk.ErrMissing) {
			t.Errorf("it may lack %x", digest)
		}
	}
}
