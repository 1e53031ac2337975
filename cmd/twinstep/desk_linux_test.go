package main

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A desk is a scientist's folder, with testdata/echoes.c as ./model, and a cluster of one node.
type desk struct {
	*local.Cluster
	t         *testing.T
	root, dir string
}

var (
	desksInUse = make(chan struct{}, 4)
	seated     sync.Map // the tests that have a place in desksInUse
)

// takePlace lets a few tests with desks run side by side. In turn they would take longer than all the others together.
func takePlace(t *testing.T) {
	if _, has := seated.LoadOrStore(t, true); !has {
		t.Parallel()
		desksInUse <- struct{}{}
		t.Cleanup(func() { <-desksInUse })
	}
}

// newDesk returns one with no workers yet.
func newDesk(t *testing.T) *desk { return newDeskOf(t, 1) }

func newDeskOf(t *testing.T, nodes int) *desk {
	long.Test(t)
	if able, _ := condition("native"); !able {
		t.Skip("it needs a C compiler and the jail")
	}
	takePlace(t)
	d := &desk{t: t, root: t.TempDir()}
	d.dir = filepath.Join(d.root, "lab")
	binary, err := exec.LookPath("twinstep")
	d.must(err, os.Mkdir(d.dir, 0o777), exec.Command("cc", "-w", "-O1", "-o", filepath.Join(d.dir, "model"), "testdata/echoes.c").Run())
	d.Cluster, err = local.Start(t.Context(), binary, filepath.Join(d.root, "cluster"), nodes)
	d.must(err)
	t.Cleanup(d.Stop)
	d.sh(0, "echo table >../table")
	return d
}

func (d *desk) must(errs ...error) {
	d.t.Helper()
	if err := errors.Join(errs...); err != nil {
		d.t.Fatal(err)
	}
}

func (d *desk) hire(misbehave string, owners ...string) *desk {
	for _, owner := range owners {
		_, err := d.AddWorker(d.t.Context(), local.Worker{Name: owner, Owner: owner, Slots: 2, Misbehave: misbehave})
		d.must(err)
	}
	d.must(d.Enrolled(d.t.Context()))
	return d
}

func (d *desk) replays(allow bool) *desk {
	d.must(d.AllowReplays(d.t.Context(), allow))
	return d
}

func (d *desk) staffed() *desk { return d.hire("", "ada", "bob") }

// A typed is a line that a shell is running in the desk's folder.
type typed struct {
	*exec.Cmd
	d       *desk
	printed bytes.Buffer
	ended   chan struct{}
}

func (d *desk) start(line string) *typed {
	c := &typed{Cmd: exec.CommandContext(d.t.Context(), "bash", "-c", line), d: d, ended: make(chan struct{})}
	c.Dir, c.Stdout, c.Stderr = d.dir, &c.printed, &c.printed
	c.Env = append(os.Environ(), "TWINSTEP_TOKEN="+d.Token, "XDG_STATE_HOME="+filepath.Join(d.root, "state"), "GORACE=atexit_sleep_ms=0")
	d.must(c.Start())
	go func() {
		c.Wait()
		close(c.ended)
	}()
	return c
}

func (c *typed) hasEnded() bool {
	select {
	case <-c.ended:
		return true
	default:
		return false
	}
}

func (c *typed) status() int {
	c.d.t.Helper()
	c.d.until(c.Args[2]+" has ended", c.hasEnded)
	return c.ProcessState.ExitCode()
}

// exits requires a status, and returns what was printed.
func (c *typed) exits(want int) string {
	c.d.t.Helper()
	if got := c.status(); got != want {
		c.d.t.Fatalf("%s\nexited %d, not %d:\n%s", c.Args[2], got, want, &c.printed)
	}
	if strings.Contains(c.printed.String(), "panic: ") { // whose status is that of bad input
		c.d.t.Fatalf("%s\n%s", c.Args[2], &c.printed)
	}
	return c.printed.String()
}

func (d *desk) sh(status int, line string) string {
	d.t.Helper()
	return d.start(line).exits(status)
}

func (d *desk) until(what string, holds func() bool) {
	d.t.Helper()
	began := time.Now()
	d.must(d.Until(d.t.Context(), what, func() (bool, error) { return holds(), nil }))
	if took := time.Since(began); took > 5*time.Second {
		d.t.Logf("it took %.0f s until %.200s", took.Seconds(), what)
	}
}

// read returns a file's text, which is empty if there is no file.
func (d *desk) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(d.dir, name))
	return string(text)
}

func (d *desk) has(name, want string) {
	d.t.Helper()
	if got := d.read(name); got != want {
		d.t.Errorf("%s has %q, not %q", name, got, want)
	}
}

// keeps requires that some file still has each of these lines for its text, wherever it has been moved.
func (d *desk) keeps(lines ...string) {
	d.t.Helper()
	found := map[string]bool{}
	filepath.WalkDir(d.dir, func(path string, _ fs.DirEntry, _ error) error {
		text, _ := os.ReadFile(path)
		found[strings.TrimSpace(string(text))] = true
		return nil
	})
	for _, line := range lines {
		if !found[line] {
			d.t.Errorf("the user's file with %q is gone", line)
		}
	}
}

func (d *desk) batches() (all []*pb.Batch) {
	for b, err := range d.Client.Batches(d.t.Context()) {
		d.must(err)
		all = append(all, b)
	}
	return all
}
