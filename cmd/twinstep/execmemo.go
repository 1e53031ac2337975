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
	"strings"

	"github.com/spf13/pflag"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/ensemble"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/durable"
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
	if err != nil || json.Unmarshal(text, old) != nil || old.Saved == nil || old.Stamps == nil {
		return fresh, err
	}
	if change := e.changeSince(old, fresh); change != "" {
		terminal.Note("%s has changed, so all jobs run again, and their outputs in %s will be replaced.", change, e.dir)
		if old.Batch != "" && len(old.Saved) == 0 && e.app.HasToken() {
			terminal.Note("The earlier batch may still be running. `twinstep cancel %s` ends it.", old.Batch)
		}
		return fresh, nil
	}
	maps.DeleteFunc(old.Saved, func(name string, saved bool) bool { return !saved || !isThere(name) })
	return old, nil
}

// changeSince names something that is not as it was when the old memo was written, or returns "".
func (e *execution) changeSince(old, fresh *memo) string {
	if old.Command != fresh.Command {
		return "The command or the cluster"
	}
	for _, path := range slices.Sorted(maps.Keys(old.Stamps)) {
		if old.Stamps[path] != stampOf(path) {
			return path
		}
	}
	if old.Input != "" && (!e.takeInput() || old.Input != digestOf(e.input)) {
		return "The standard input"
	}
	return ""
}

func (e *execution) digest() string {
	parts := []any{e.command, e.recorder.Folder, e.recorder.Executable, e.recorder.Variables}
	e.cobra.Flags().Visit(func(f *pflag.Flag) {
		if !slices.Contains([]string{"out", "json", "all", "timeout", "token", "token-file"}, f.Name) {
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

// stampOf changes when a file does, as make would judge it. If the path ends in a slash, it changes with the names in that directory.
func stampOf(path string) string {
	info, err := os.Stat(path)
	if err != nil {
		return ""
	}
	real, _ := filepath.EvalSymlinks(path)
	switch {
	case strings.HasSuffix(path, "/"):
		inside, _ := os.ReadDir(path)
		return digestOf(fmt.Sprint(inside))
	case info.IsDir():
		return real
	}
	return fmt.Sprint(real, " ", info.Size(), " ", info.ModTime().UnixNano())
}

// stamp notes what the trial has learned of the lab's files, and those that the jobs are given.
func (e *execution) stamp() {
	r := e.recorder
	note := func(path string) { e.memo.Stamps[path] = stampOf(path) }
	// The folders in which the lab is at work get new names all the time, such as that of a log.
	noteNames := func(dir string) {
		if dir != r.Folder && !home.Within(dir, realPath(e.dir)) {
			note(dir + "/")
		}
	}
	for path, entry := range r.Entries {
		if entry.Names != nil {
			noteNames(path)
		} else if entry.Kind != home.Directory && (entry.Sent || !home.Within(realPath(e.dir), path)) {
			note(path)
		}
	}
	e.eachGiven(func(path string, _ uint64, _ []byte) error {
		if path != "" {
			note(path)
		}
		return nil
	})
	for _, flag := range e.paths {
		given := realPath(batchfile.ParseFile(flag).Path)
		note(given)
		filepath.WalkDir(given+"/", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				noteNames(filepath.Clean(path))
			}
			return nil
		})
	}
	if e.inputFile != "" {
		note(realPath(e.inputFile))
	} else if e.input != "" && !e.given("input") {
		e.memo.Input = digestOf(e.input)
	}
}

// save replaces the memo whole. If a crash loses it, jobs only run again.
func (m *memo) save() error {
	text, _ := json.Marshal(m)
	if err := os.MkdirAll(filepath.Dir(m.path), 0o777); err != nil {
		return err
	}
	return durable.Replace(m.path, text, 0o666)
}

// isDone reports whether every member's output has been saved, and says so.
func (e *execution) isDone() bool {
	if slices.ContainsFunc(e.members, func(m ensemble.Member) bool { return !e.memo.Saved[m.Name] }) {
		return false
	}
	terminal.Note("%s already has the outputs of all %s.", e.dir, terminal.Count(len(e.members), "job"))
	return true
}
