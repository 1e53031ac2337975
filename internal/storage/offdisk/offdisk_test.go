package offdisk

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func find(data string, folders ...string) *Notes {
	return Find(Node{Name: "n", DataDir: data, Folders: folders})
}

// own returns the node's texts, sorted and with commas between them.
func own(t *testing.T, n *Notes, suffix string) string {
	t.Helper()
	texts, err := n.ReadFiles(suffix)
	if err != nil {
		t.Fatal(err)
	}
	slices.SortFunc(texts, bytes.Compare)
	return string(bytes.Join(slices.CompactFunc(texts, bytes.Equal), []byte(",")))
}

func TestANoteIsKeptInTheFirstFolderThatOutlivesTheDisk(t *testing.T) {
	root := t.TempDir()
	data, blocked, beside, home := filepath.Join(root, "data"), filepath.Join(root, "file"), filepath.Join(root, "keys"), filepath.Join(root, "home", "state")
	if err := errors.Join(os.Mkdir(data, 0o700), os.WriteFile(blocked, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	link := filepath.Join(root, "link")
	if os.Symlink(data, link) != nil {
		link = data
	}
	useless := []string{data, filepath.Join(link, "new", "keys"), blocked}
	if n := find(data, useless...); n.Path() != "" || n.Write([]byte("a")) != nil {
		t.Errorf("it writes to %q", n.Path())
	}
	n := find(data, append(useless, home)...)
	if text, _, err := n.Read(); text != nil || err != nil || filepath.Dir(n.Path()) != home {
		t.Fatalf("%s has %q, %v", n.Path(), text, err)
	}
	if err := errors.Join(n.Write([]byte("a long one")), n.Write([]byte("short"))); err != nil {
		t.Fatal(err)
	}

	// A better folder can now be written, and has no note yet.
	if text := own(t, find(data, beside, home), noteSuffix); text != "short" {
		t.Errorf("it reads %q", text)
	}
}

func TestNoFileHidesAnotherWhateverItsTimeOrItsOldStamp(t *testing.T) {
	for _, suffix := range []string{noteSuffix, ".list"} {
		data, beside, home := t.TempDir(), t.TempDir(), t.TempDir()
		old, copied := filepath.Join(beside, "n"+suffix), time.Now().Add(time.Hour)
		err := errors.Join(os.WriteFile(old, []byte("old\nwritten 2200-01-01T00:00:00.000000000Z   \n"), 0o600),
			find(data, home).WriteFile(suffix, []byte("new\n")), os.Chtimes(old, copied, copied))
		if err != nil {
			t.Fatal(err)
		}
		for _, n := range []*Notes{find(data, beside, home), find(data, home, beside), Find(Node{Name: "n", DataDir: data, Folders: []string{home}, Shared: beside})} {
			if text := own(t, n, suffix); text != "new,old" {
				t.Errorf("%s reads %q", suffix, text)
			}
		}
	}
}

func TestANoteMayGrowAndShrinkPastASector(t *testing.T) {
	data, folder := t.TempDir(), t.TempDir()
	n, long := find(data, folder), strings.Repeat("x", 2*sectorBytes)
	for _, text := range []string{"a", "a\n" + long, "b\n" + long, long + "\nc", long + "\nd", "e"} {
		if err := n.Write([]byte(text)); err != nil {
			t.Fatal(err)
		}
		if got := own(t, find(data, folder), noteSuffix); !slices.Equal(strings.Fields(got), strings.Fields(text)) {
			t.Errorf("%q reads %q", text, got)
		}
	}
}

func TestANodeThatMovesKeepsItsFilesAndReadsThoseOfEarlierReleases(t *testing.T) {
	data, shared := t.TempDir(), t.TempDir()
	at := func(address string) *Notes {
		return Find(Node{Name: "n", DataDir: data, Shared: shared, Address: address})
	}
	for _, address := range []string{"a", "x"} {
		for _, suffix := range []string{noteSuffix, ".list"} {
			if err := os.WriteFile(filepath.Join(shared, fmt.Sprintf("n.%.8x%s", sha256.Sum256([]byte(address)), suffix)), []byte(address), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	if _, others, _ := at("a").Read(); len(others) != 1 || own(t, at("a"), noteSuffix) != "a" || own(t, at("a"), ".list") != "a" {
		t.Errorf("it lacks its files, or takes those of another address for its own; the others are %q", others)
	}
	if err := errors.Join(at("a").Write([]byte("new")), at("a").WriteFile(".list", []byte("new"))); err != nil {
		t.Fatal(err)
	}
	if own(t, at("b"), noteSuffix) != "new" || own(t, at("b"), ".list") != "new" {
		t.Error("a node that has moved lacks its files")
	}
}

func TestANoteIsNeverWrittenWithoutTheFilesThatItSpeaksFor(t *testing.T) {
	for _, gone := range []string{"n.*", "n.list"} {
		data, folder := t.TempDir(), t.TempDir()
		n := find(data, folder)
		if n.Write([]byte("1")) != nil || n.WriteFile(".list", []byte("thief")) != nil {
			t.Fatal("cannot write")
		}
		paths, _ := filepath.Glob(filepath.Join(folder, gone))
		for _, path := range paths {
			os.Remove(path)
		}
		if err := n.Write([]byte("2")); err != nil || own(t, find(data, folder), ".list") != "thief" {
			t.Errorf("after %s was removed, the note is back without the list (%v)", gone, err)
		}
	}
}

func TestANoteIsNeverWrittenBesideAnOlderOrBlankFile(t *testing.T) {
	for _, old := range []string{"", "leaver"} {
		data, folder := t.TempDir(), t.TempDir()
		n := find(data, folder)
		if n.WriteFile(".list", []byte("thieve")) != nil || os.WriteFile(filepath.Join(folder, "n.list"), []byte(old), 0o600) != nil {
			t.Fatal("cannot write")
		}
		if err := n.Write([]byte("2")); err != nil || own(t, find(data, folder), ".list") != "thieve" {
			t.Errorf("the note is beside the list %q (%v)", old, err)
		}
	}
}
