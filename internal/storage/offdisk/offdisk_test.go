package offdisk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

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
	if n := Find(useless, data, "n"); n.Path() != "" || n.Write([]byte("a")) != nil {
		t.Errorf("it writes to %q", n.Path())
	}
	n := Find(append(useless, home), data, "n")
	if text, err := n.Read(); text != nil || err != nil || filepath.Dir(n.Path()) != home {
		t.Fatalf("%s has %q, %v", n.Path(), text, err)
	}
	if err := errors.Join(n.Write([]byte("a long one")), n.Write([]byte("short"))); err != nil {
		t.Fatal(err)
	}

	// A better folder can now be written, and has no note yet.
	if text, err := Find([]string{beside, home}, data, "n").Read(); string(text) != "short" || err != nil {
		t.Errorf("it reads %q, %v", text, err)
	}
}

func TestAnOldFileThatIsCopiedBackDoesNotHideANewerOne(t *testing.T) {
	for _, suffix := range []string{noteSuffix, ".list"} {
		data, beside, home := t.TempDir(), t.TempDir(), t.TempDir()
		if err := Find([]string{beside}, data, "n").WriteFile(suffix, []byte("old\n")); err != nil {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond) // some clocks are coarse
		copied := time.Now().Add(time.Hour)
		err := errors.Join(Find([]string{home}, data, "n").WriteFile(suffix, []byte("new\n")), os.Chtimes(filepath.Join(beside, "n"+suffix), copied, copied))
		if err != nil {
			t.Fatal(err)
		}
		if text, err := Find([]string{beside, home}, data, "n").ReadFile(suffix); string(text) != "new" || err != nil {
			t.Errorf("%s reads %q, %v", suffix, text, err)
		}
	}
}

func TestANoteFromAClockThatWasAheadDoesNotHideLaterOnes(t *testing.T) {
	left, now, data := t.TempDir(), t.TempDir(), t.TempDir()
	if err := os.WriteFile(filepath.Join(left, "n.note"), []byte("old\nwritten 2200-01-01T00:00:00.000000000Z"), 0o600); err != nil {
		t.Fatal(err)
	}
	n := Find([]string{now, left}, data, "n")
	if _, err := n.Read(); err != nil || n.Write([]byte("new")) != nil {
		t.Fatal(err)
	}
	if text, err := Find([]string{now, left}, data, "n").Read(); string(text) != "new" {
		t.Errorf("got %q, %v", text, err)
	}
}

func TestAFolderThatLacksAListGetsItWhenItIsRead(t *testing.T) {
	emptied, lasted, data := t.TempDir(), t.TempDir(), t.TempDir()
	if err := Find([]string{lasted}, data, "n").WriteFile(".revoked", []byte("token")); err != nil {
		t.Fatal(err)
	}
	if _, err := Find([]string{emptied, lasted}, data, "n").ReadFile(".revoked"); err != nil {
		t.Fatal(err)
	}
	if text, err := Find([]string{emptied}, data, "n").ReadFile(".revoked"); string(text) != "token" {
		t.Errorf("got %q, %v", text, err)
	}
}

func TestStampsComeBackOnceAClockIsSetRight(t *testing.T) {
	usual, other, data := t.TempDir(), t.TempDir(), t.TempDir()
	if err := os.WriteFile(filepath.Join(usual, "n.note"), []byte("old\nwritten 2200-01-01T00:00:00.000000000Z"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, folder := range []string{usual, other} {
		n := Find([]string{folder}, data, "n")
		if _, err := n.Read(); err != nil || n.Write([]byte(folder)) != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond) // as some clocks are that coarse
	}
	if text, err := Find([]string{usual, other}, data, "n").Read(); string(text) != other {
		t.Errorf("got %q, %v", text, err)
	}
}
