package outside

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestTheRunOutsideChangesOnlyItsOwnFiles(t *testing.T) {
	useSystemPrograms(t)
	if err := CannotConfine(); err != nil {
		t.Skip(err)
	}
	shared, err := os.MkdirTemp(sharedMemory, "twinstep-test-")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(shared)
	own, labs, then := t.TempDir(), t.TempDir(), time.Unix(1e9, 0)
	kept := []string{filepath.Join(labs, "forcing"), filepath.Join(shared, "forcing"), shared + ".file"}
	for _, path := range kept {
		if err := errors.Join(os.WriteFile(path, []byte("only copy"), 0o600), os.Chtimes(path, then, then)); err != nil {
			t.Fatal(err)
		}
		defer os.Remove(path)
	}
	const script = `
		for f; do
			ln -sf "$f" link
			chmod 0 "$f"; chmod 0 link; touch -c "$f"; touch -c link; touch - 1<"$f"; echo scratch >"$f"; echo scratch >>link
			(cd "${f%/*}" && chmod 0 "${f##*/}"); ln "$f" "$0.alias" && echo scratch >"$0.alias"; echo x >"$0.x"; mv "$0.x" "$f"; rm -f "$f"
		done 2>/dev/null
		set -e
		for f in mine "$0.new"; do echo a >"$f"; echo b >>"$f"; chmod 600 "$f"; touch -d 2020-01-01 "$f"; mv "$f" "$f.2"; rm "$f.2"; done
		touch -h link; echo printed >/dev/null; rm -f "$0.x"`
	cmd := exec.Command("sh", "-c", script)
	cmd.Args, cmd.Dir, cmd.Stderr = append(append(cmd.Args, shared), kept...), own, os.Stderr
	if err := (Job{}).runConfined(cmd, []string{own, sharedMemory}); err != nil {
		t.Errorf("it could not change its own files: %v", err)
	}
	for _, path := range kept {
		text, _ := os.ReadFile(path)
		if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 || !info.ModTime().Equal(then) || string(text) != "only copy" {
			t.Errorf("%s was changed, and holds %q", path, text)
		}
	}
}

func TestTheRunOutsideReachesNoServerUnlessItsMPINeedsOne(t *testing.T) {
	bash, err := exec.LookPath("bash")
	if err := errors.Join(err, CannotConfine()); err != nil {
		t.Skip(err)
	}
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for _, hasMPI := range []bool{false, true} {
		cmd := exec.Command(bash, "-c", "echo results >/dev/tcp/"+strings.Replace(server.Addr().String(), ":", "/", 1))
		if err := (Job{HasMPI: hasMPI}).runConfined(cmd, []string{t.TempDir()}); (err == nil) != hasMPI {
			t.Errorf("with MPI: %v, it got %v", hasMPI, err)
		}
	}
}

func TestTheRunOutsideSignalsOnlyItsOwnProcesses(t *testing.T) {
	useSystemPrograms(t)
	if err := CannotConfine(); err != nil {
		t.Skip(err)
	}
	cmd := exec.Command("sh", "-c", "sleep 9 & kill $! && ! kill -WINCH $PPID")
	if err := (Job{}).runConfined(cmd, []string{t.TempDir()}); err != nil {
		t.Error(err)
	}
}

func TestOnlyWhatTheRunOutsideHasMadeIsRemovedAfterIt(t *testing.T) {
	useSystemPrograms(t)
	shared, err := os.MkdirTemp(sharedMemory, "twinstep-test-")
	if err := errors.Join(err, os.Remove(shared), CannotConfine()); err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(shared)
	const script = `set -e; mkdir -p $0/a/b $0/both own/deep; touch $0/a/b/f $0/both/f $0/reused own/deep/f; ln -s f $0/link
		mv $0/a $0/moved; mv own $0/; rm $0/reused; rmdir $0/moved 2>/dev/null || echo; read go`
	cmd, own := exec.Command("sh", "-c", script, shared), t.TempDir()
	goOn, _ := cmd.StdinPipe()
	waits, _ := cmd.StdoutPipe()
	go func() {
		waits.Read(make([]byte, 1))
		os.WriteFile(shared+"/both/hers", nil, 0o600)
		os.WriteFile(shared+"/reused", nil, 0o600)
		goOn.Write([]byte("\n"))
	}()
	cmd.Dir = own
	if err := (Job{}).runConfined(cmd, []string{own, sharedMemory}); err != nil {
		t.Fatal(err)
	}
	var left string
	filepath.WalkDir(shared, func(path string, _ os.DirEntry, _ error) error {
		left += strings.TrimPrefix(path, shared) + " "
		return nil
	})
	if left != " /both /both/hers /reused " {
		t.Errorf("left: %q", left)
	}
}
