package sandbox

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/asked"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/receipt"
)

// A File is one of those that a program was made from.
type File struct {
	// Name is what a job calls it, so an input of the same name hides it.
	Name   string
	SHA256 [sha256.Size]byte
	// Executable is true for the file that the program starts from.
	Executable bool
	// Runnable says that its mode lets it be run.
	Runnable bool `json:",omitempty"`
	// ChangedNs is its time, as its program or pack has that.
	ChangedNs int64 `json:",omitempty"`
	// Command is that file's variables, and then the arguments that come before a job's own.
	Command []string `json:",omitempty"`
	// Session has the variables that every job gets unasked, such as the time zone.
	Session []string `json:",omitempty"`
	// Listed has the [asked.Sum] of each name in a directory of the folder that jobs can list.
	Listed []uint32 `json:",omitempty"`
	// Other says what it is, if it is no file whose contents travel. It then has no digest.
	Other string `json:",omitempty"`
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

// list is the child's half of [Sandbox.List].
func (s *server) list(code []byte) ([][]byte, error) {
	build, stop, err := s.unpackConfined(code)
	defer stop()
	if err != nil {
		return nil, err
	}
	var files []File
	if home := build.Home; home != nil {
		for _, path := range home.Sent() {
			f := File{Name: home.NameOf(path), Runnable: home.Entries[path].Executable, ChangedNs: home.Entries[path].Time, SHA256: sha256.Sum256(home.Entries[path].Data)}
			if e := home.Entries[path]; e.Stored != nil {
				f.SHA256, f.Other = [sha256.Size]byte{}, fmt.Sprintf("a file of %d bytes whose chunks have the root %x", e.Size, e.Stored)
			}
			if path == home.Executable {
				f.Executable, f.Command = true, slices.Concat(home.Variables, home.Args)
				if home.Session != nil {
					f.Session = home.Session.Variables
				}
			}
			files = append(files, f)
		}
		files = append(files, others(home)...)
	} else {
		files = append(files, File{Name: bundle.Native, SHA256: sha256.Sum256(build.Executable), Executable: true})
	}
	encoded, err := json.Marshal(files)
	return [][]byte{encoded}, err
}

// others returns all else that a job can find on the lab's machine. A link or a flag decides a result as surely as a file that is read.
func others(t *home.Tree) (files []File) {
	// A directory goes without saying if something in it is named, or if every job has it.
	implied := map[string]bool{"/": true, t.Folder: true, path.Dir(t.Folder): true}
	for _, dir := range t.Homes {
		implied[dir] = true
	}
	for name, e := range t.Entries {
		if e.Kind != home.Missing {
			implied[path.Dir(name)] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(t.Entries)) {
		f := File{Name: strings.ReplaceAll(t.NameOf(name), "*", `\*`)} // a bare star is a listing
		switch e := t.Entries[name]; {
		case e.Kind == home.Forbidden || e.Unreadable && !implied[name]:
			f.Other = "a path that may not be looked at"
		case e.Kind == home.File && !e.Sent:
			f.Other = fmt.Sprintf(receipt.AnUnreadFile, e.Size)
		case e.Kind == home.Link && !isUsualLink(t, name):
			f.Other = receipt.ALinkTo + e.Target
		case e.Kind == home.Directory && e.Listing() != nil:
			names, _ := json.Marshal(e.Listing()) // in order
			f.Name, f.Other = path.Join(f.Name, "*"), fmt.Sprintf("a list of %d names, %.16x", len(e.Listing()), sha256.Sum256(names))
			if name == t.Folder {
				f.Name = "./*"
			}
			if home.Within(t.Folder, name) {
				for inside := range e.Listing() {
					f.Listed = append(f.Listed, asked.Sum(t.NameOf(path.Join(name, inside))))
				}
				slices.Sort(f.Listed)
			}
		case e.Kind == home.Directory && !implied[name] && !home.IsScratchTop(name):
			f.Other = receipt.ADirectory
		default:
			continue
		}
		files = append(files, f)
	}
	for _, name := range slices.Sorted(maps.Keys(t.Roots)) {
		files = append(files, File{Name: path.Join(t.NameOf(name), "**"), Other: fmt.Sprintf("software whose chunks have the root %x", t.Roots[name].Stored)})
	}
	return files
}

// isUsualLink reports whether a link is one of those by which a distribution leads to /usr, to the linker or to the executable.
func isUsualLink(t *home.Tree, name string) bool {
	target, err := home.Follow(name, true, t.Find)
	if err != nil || home.Within(t.Folder, name) {
		return false
	}
	return slices.Contains([]string{"/bin", "/sbin", "/lib", "/lib64"}, name) && home.Within("/usr", target) ||
		(home.Within("/usr", name) || home.Within("/lib64", name)) && (target == t.Linker || target == t.Executable)
}
