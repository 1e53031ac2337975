package home

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/storage/secret"
)

// A Root is a directory of software that the lab has named, all of which travels.
type Root struct {
	// Dir is its path on the lab's machine, with no link in it. It is empty if there is none.
	Dir string
	// IsImage says that it is the job's "/". Otherwise it is an environment, whose files have its path written into them, and it stays there.
	IsImage bool
	View
}

// NewRoot tells an environment of conda or Python from an unpacked image, unless it is known to be one. A job has the included paths beside an image.
func NewRoot(given string, isImage bool, included []string) (Root, error) {
	dir, err := filepath.Abs(given)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err == nil {
		_, err = os.ReadDir(dir)
	}
	if err != nil {
		return Root{}, err
	}
	folder, err := workingFolder()
	if slices.ContainsFunc(append(Homes(), folder), func(private string) bool { return Within(dir, private) }) {
		return Root{}, fmt.Errorf("%s holds your home or your working directory, and all of it would be sent", dir)
	}
	has := func(name string) bool {
		_, err := os.Lstat(path.Join(dir, name))
		return err == nil
	}
	root := Root{Dir: dir, IsImage: isImage || !has("conda-meta") && !has("pyvenv.cfg")}
	if root.IsImage && err == nil {
		root.layOut(folder, included)
	}
	return root, err
}

// top returns where a job has the root.
func (root Root) top() string {
	if root.IsImage {
		return "/"
	}
	return root.Dir
}

// Has reports whether a job finds one of the root's files at a path.
func (root Root) Has(name string) bool {
	return root.Dir != "" && Within(root.Dir, root.HostPath(name))
}

// A Packer makes the pack of a program's software.
type Packer interface {
	// AddFile adds one of this machine's files, unless it returns why that looks like a secret.
	AddFile(path string) (contents chunk.Ref, whyNot string, err error)
	AddBytes([]byte) (chunk.Ref, error)
}

// Store gives a packer all that is stored, and sets [Tree.Roots]. It returns the files of the root that it has kept back as secrets.
func (r *Recorder) Store(p Packer) (secrets []string, err error) {
	w := &rootWalk{Recorder: r, packer: p, added: map[chunk.Ref]bool{}}
	if r.unstored = nil; r.IsImage {
		r.noteBeside()
		for _, name := range r.zoneFiles() { // which a job may read at any time, like the image's own files
			r.Include(name)
		}
	}
	if r.Root.Dir != "" {
		w.top, err = os.Stat(r.Root.Dir)
		r.Roots = map[string]*Entry{r.Root.top(): {Kind: Directory}}
		if err = cmp.Or(err, r.NoteLinks(r.Root.top())); err == nil {
			err = w.storeDirectory(r.Root.top(), r.Roots[r.Root.top()])
		}
		if secrets = w.secrets; err != nil {
			return nil, err
		}
	}
	for _, name := range r.Sent() {
		if e := r.Entries[name]; e.Stored != nil && !w.added[e.contents()] {
			if now, _, err := p.AddFile(r.HostPath(name)); err != nil {
				return nil, err
			} else if now != e.contents() {
				return nil, fmt.Errorf("%s has changed since the trial read it", name)
			}
		}
	}
	return secrets, nil
}

// RootDigest changes with anything that a job can learn of the root. It is empty until [Recorder.Store] has run.
func (r *Recorder) RootDigest() string {
	for _, e := range r.Roots {
		return fmt.Sprintf("%x", e.Stored)
	}
	return ""
}

// DigestCovers reports whether [Recorder.RootDigest] changes with the names in a directory, and with all that stat says of them.
func (r *Recorder) DigestCovers(dir string) bool {
	return r.Root.Has(dir) && !slices.ContainsFunc(r.unstored, func(top string) bool { return Within(top, dir) })
}

// IsInDigest does the same for one path, but for a file's contents.
func (r *Recorder) IsInDigest(name string, e *Entry) bool {
	mayAppear := e.Kind == Missing && slices.Contains(r.Shared, path.Dir(name))
	return r.Root.Has(name) && r.DigestCovers(path.Dir(name)) && !mayAppear
}

type rootWalk struct {
	*Recorder
	packer  Packer
	top     fs.FileInfo
	secrets []string
	// added has the contents of those files that the trial has read.
	added map[chunk.Ref]bool
}

// installersNotes say where packages came from, and which variables were set for them. Both may hold a password, and no model needs them.
var installersNotes = regexp.MustCompile(`/(conda-meta/[^/]+|pkgs/urls(\.txt)?|repodata_record\.json|direct_url\.json|\.?(conda|mamba)rc|pip\.conf|` +
	`(de)?activate\.d/[^/]+|\.singularity\.d/.+|etc/apt/(auth\.conf|sources\.list).*|etc/environment|\.git/.+|\.\w+_history)$`)

func (w *rootWalk) storeDirectory(name string, dir *Entry) error {
	defer func() {
		if dir.Stored == nil {
			w.unstored = append(w.unstored, name)
		}
	}()
	inside, err := w.readDir(name)
	if err != nil || len(inside) > maxNames || slices.ContainsFunc(inside, func(e fs.DirEntry) bool { return !utf8.ValidString(e.Name()) }) {
		return nil // a job that looks inside fails by name
	}
	entries := map[string]*Entry{}
	for _, found := range inside {
		full := path.Join(name, found.Name())
		e, info, err := w.describe(full)
		switch {
		case err != nil:
			return err
		case e.Kind == Missing:
			continue
		case !w.Root.Has(full) && e.Kind == Directory: // such as /tmp, which changes all day
			e.Time = 0
		case !w.Root.Has(full) || IsMadeUp(full):
		case e.Kind == Directory && !onOneDevice(info, w.top):
			w.unstored = append(w.unstored, full)
		case e.Kind == Directory:
			err = w.storeDirectory(full, e)
		case e.Kind == File && info.Mode().IsRegular() && !e.Unreadable:
			err = w.storeFile(full, e)
		}
		if entries[found.Name()] = e; err != nil {
			return err
		}
	}
	text, _ := json.Marshal(entries)
	if len(text) > maxListingBytes {
		return nil
	}
	contents, err := w.packer.AddBytes(text)
	dir.Size, dir.Stored = contents.Size, contents.Root[:]
	return err
}

func (w *rootWalk) storeFile(name string, e *Entry) (err error) {
	var contents chunk.Ref
	whyNot := secret.In(name, nil)
	switch ours, isReplaced := w.replacementFor(name); {
	case installersNotes.MatchString(name):
		return nil
	case whyNot != "":
	case isReplaced:
		contents, err = w.packer.AddBytes(ours)
	default:
		contents, whyNot, err = w.packer.AddFile(w.HostPath(name))
	}
	if w.Entries[name] != nil {
		w.added[contents] = true
	}
	if whyNot != "" {
		w.secrets = append(w.secrets, name)
	} else {
		e.Sent, e.Size, e.Stored = true, contents.Size, bytes.Clone(contents.Root[:])
	}
	return err
}
