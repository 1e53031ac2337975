package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/pflag"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/ensemble"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

const memoName = ".twinstep-exec.json"

// A memo is what `twinstep exec` keeps beside its outputs, so that the same command can carry on.
type memo struct {
	path string

	// Command is a digest of the command, its flags, its folder and the cluster.
	Command string `json:"command"`
	// Stamps are those of the paths that the jobs depend on, and Input is a digest of their standard input, if that was ours.
	Stamps map[string]string `json:"stamps"`
	Input  string            `json:"input,omitzero"`
	// Batch is the one to wait for, and Saved are the jobs whose outputs are in the folder.
	Batch string          `json:"batch"`
	Saved map[string]bool `json:"saved"`
}

// recall returns the memo of an earlier run, unless anything has changed that its outputs depend on.
func (e *execution) recall() (*memo, error) {
	fresh := &memo{path: filepath.Join(e.dir, memoName), Command: e.digest(), Stamps: map[string]string{}, Saved: map[string]bool{}}
	isThere := func(name string) bool {
		_, err := os.Lstat(filepath.Join(e.dir, name))
		return err == nil
	}
	text, err := os.ReadFile(fresh.path)
	if errors.Is(err, fs.ErrNotExist) {
		if i := slices.IndexFunc(e.members, func(m ensemble.Member) bool { return isThere(m.Name) }); i >= 0 {
			return nil, cli.BadInput(fmt.Errorf("--out: a job's outputs would replace %s, so choose another folder", filepath.Join(e.dir, e.members[i].Name)))
		}
		return fresh, nil
	}
	old := &memo{path: fresh.path}
	if err != nil || json.Unmarshal(text, old) != nil || old.Command != fresh.Command || old.Saved == nil || old.Stamps == nil {
		terminal.Note("%s has the outputs of another command or cluster. Those with the same names will be replaced.", e.dir)
		return fresh, err
	}
	for _, path := range slices.Sorted(maps.Keys(old.Stamps)) {
		if old.Stamps[path] != stampOf(path) {
			terminal.Note("%s has changed, so all jobs run again.", path)
			return fresh, nil
		}
	}
	if old.Input != "" && (!e.takeInput() || old.Input != digestOf(e.input)) {
		terminal.Note("The standard input has changed, so all jobs run again.")
		return fresh, nil
	}
	maps.DeleteFunc(old.Saved, func(name string, saved bool) bool { return !saved || !isThere(name) })
	return old, nil
}

func (e *execution) digest() string {
	parts := []any{e.command, e.recorder.Folder, e.recorder.Executable, e.recorder.Variables}
	e.cobra.Flags().Visit(func(f *pflag.Flag) {
		if !slices.Contains([]string{"out", "json", "list-all", "timeout", "token", "token-file"}, f.Name) {
			parts = append(parts, f.Name, f.Value.String())
		}
	})
	if text, err := e.app.ReadToken(); err == nil {
		token, _ := identity.ParseToken(text)
		parts = append(parts, token.Pin[:])
	}
	return digestOf(fmt.Sprintf("%q", parts))
}

func digestOf(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

// stampOf changes when a file does, as make would judge it.
func stampOf(path string) string {
	info, err := os.Stat(path)
	if err != nil {
		return ""
	}
	real, _ := filepath.EvalSymlinks(path)
	if info.IsDir() {
		return real
	}
	return fmt.Sprint(real, " ", info.Size(), " ", info.ModTime().UnixNano())
}

// stamp notes the files that the trial has read or found missing, and those that the jobs are given.
func (m *memo) stamp(c *executableCheck, written []string) {
	r := c.recorder
	for path, e := range r.Entries {
		isOutput := slices.Contains(r.OldOutputs, path) || slices.ContainsFunc(written, func(name string) bool { return home.Within(path, r.Folder+"/"+name) })
		if e.Sent || e.Kind == home.Link || e.Kind == home.Missing && !isOutput {
			m.Stamps[path] = stampOf(path)
		}
	}
	c.eachGiven(func(path string, _ uint64, _ []byte) error {
		if path != "" {
			m.Stamps[path] = stampOf(path)
		}
		return nil
	})
	if c.inputFile != "" {
		m.Stamps[realPath(c.inputFile)] = stampOf(c.inputFile)
	} else if c.input != "" && !c.given("input") {
		m.Input = digestOf(c.input)
	}
}

// save replaces the memo whole. If a crash loses it, jobs only run again.
func (m *memo) save() error {
	text, _ := json.Marshal(m)
	draft := m.path + ".new"
	if err := errors.Join(os.MkdirAll(filepath.Dir(m.path), 0o777), os.WriteFile(draft, text, 0o666)); err != nil {
		return err
	}
	return os.Rename(draft, m.path)
}

// isDone reports whether every member's output has been saved, and says so.
func (e *execution) isDone() bool {
	if slices.ContainsFunc(e.members, func(m ensemble.Member) bool { return !e.memo.Saved[m.Name] }) {
		return false
	}
	terminal.Note("%s already has the outputs of all %s.", e.dir, terminal.Count(len(e.members), "job"))
	return true
}
