package offdisk

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderThatARebootEmptiesIsTheLastChoice(t *testing.T) {
	data, home := t.TempDir(), t.TempDir()
	memory, err := os.MkdirTemp("/dev/shm", "notes")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(memory)
	if !inMemory(memory) || inMemory(data) {
		t.Skip("this needs /dev/shm in memory, and temporary files on a disk")
	}
	if n := Find([]string{memory, filepath.Join(memory, "new"), home}, data, "n"); filepath.Dir(n.Path()) != home {
		t.Errorf("it writes to %q", n.Path())
	}
	if n := Find([]string{memory}, data, "n"); filepath.Dir(n.Path()) != memory {
		t.Errorf("with no other folder, it writes to %q", n.Path())
	}
}

func TestAFolderInMemoryKeepsTheNotesOfAContainerWhoseHomeIsNew(t *testing.T) {
	data := t.TempDir()
	memory, err := os.MkdirTemp("/dev/shm", "notes")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(memory)
	for _, suffix := range []string{noteSuffix, ".list"} {
		if err := Find([]string{memory, t.TempDir()}, data, "n").WriteFile(suffix, []byte("confirmed")); err != nil {
			t.Fatal(err)
		}
		if text, err := Find([]string{memory, t.TempDir()}, data, "n").ReadFile(suffix); string(text) != "confirmed" || err != nil {
			t.Errorf("%s reads %q, %v", suffix, text, err)
		}
	}
}
