package sandbox

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
)

// A File is one of those that a program was made from.
type File struct {
	// Name is what a job calls it, so an input of the same name hides it.
	Name   string
	SHA256 [sha256.Size]byte
	// Executable is true for the file that the program starts from.
	Executable bool
	// Command is that file's variables, and then the arguments that come before a job's own.
	Command []string `json:",omitempty"`
}

// List returns the files of a program. It needs no jail, because it runs none of them.
func (h *Sandbox) List(ctx context.Context, b *bundle.Bundle) (files []File, err error) {
	if !bundle.IsExecutable(b.Builds[bundle.Native]) {
		for _, platform := range b.Platforms() {
			files = append(files, File{Name: platform, SHA256: sha256.Sum256(b.Builds[platform]), Executable: true})
		}
		return files, nil
	}
	c, err := startChild(h.cfg)
	if err != nil {
		return nil, err
	}
	defer c.end()
	results, err := c.call(ctx, listOp, [][]byte{b.Builds[bundle.Native]}, new(services))
	if err == nil && (len(results) != 1 || json.Unmarshal(results[0], &files) != nil) {
		return nil, errGarbled
	}
	return files, err
}

// list is the child's half of [Sandbox.List]. It confines this process, and only then looks into the build.
func (s *server) list(code []byte) ([][]byte, error) {
	s.guard = &guard{wire: s.wire}
	residentBytes() // opens its file, which the process cannot do once it is confined
	if err := confine(false); err != nil {
		return nil, err
	}
	defer s.guard.watchLoading(len(code))()
	build, err := whole.Unpack(code)
	if err != nil {
		return nil, err
	}
	var files []File
	if home := build.Home; home != nil {
		for _, path := range home.Sent() {
			name := strings.TrimPrefix(path, strings.TrimSuffix(home.Folder, "/")+"/")
			f := File{Name: name, SHA256: sha256.Sum256(home.Entries[path].Data)}
			if path == home.Executable {
				f.Executable, f.Command = true, slices.Concat(home.Variables, home.Args)
			}
			files = append(files, f)
		}
	} else {
		files = append(files, File{Name: bundle.Native, SHA256: sha256.Sum256(build.Executable), Executable: true})
	}
	encoded, err := json.Marshal(files)
	return [][]byte{encoded}, err
}
