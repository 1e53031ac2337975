package outside

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// mirror makes under root a copy of what a job sees in its folder, at the same depth as the real one. The directories
// above it get links to the real ones' entries, so that "../data" leads where it does at home.
// It leaves out what an earlier night has hidden, or has replaced with all that was below it.
func mirror(root string, tree *home.Tree, software home.Root, hidden, replaced map[string]bool) error {
	var failures []error
	isGone := func(name string) bool {
		_, noParent := os.Lstat(root + path.Dir(name))
		return hidden[tree.NameOf(name)] || folder.IsAtOrBelow(replaced, tree.NameOf(name)) || noParent != nil && folder.IsAtOrBelow(hidden, tree.NameOf(name))
	}
	for _, name := range slices.Sorted(maps.Keys(tree.Entries)) {
		e, to := tree.Entries[name], root+name
		switch {
		case home.Within(name, tree.Folder) || e.Kind == home.Missing || e.Kind == home.Forbidden || isGone(name):
		case software.Has(name) && home.Within(tree.Folder, name):
			if name == software.Dir && os.Symlink(name, to) != nil { // an input is inside it
				failures = append(failures, linkTheRest(to, name))
			}
		case home.Within(tree.Folder, name):
			failures = append(failures, reproduce(to, name, e, root, tree))
		case home.Within(path.Dir(name), tree.Folder):
			failures = append(failures, os.Symlink(name, to))
		}
	}
	for name, e := range tree.Entries {
		for inside, kind := range e.Listing() {
			if full := path.Join(name, inside); home.Within(tree.Folder, name) && tree.Entries[full] == nil && !software.Has(full) && !isGone(full) {
				failures = append(failures, reproduce(root+full, full, &home.Entry{Kind: kind}, root, tree))
			}
		}
	}
	return errors.Join(failures...)
}

func reproduce(to, from string, e *home.Entry, root string, tree *home.Tree) error {
	switch info, err := os.Lstat(to); {
	case err == nil && info.IsDir() && e.Kind == home.Link:
		return linkTheRest(to, from)
	case !errors.Is(err, fs.ErrNotExist): // an input is in its place
		return nil
	case e.Kind == home.Directory:
		return os.Mkdir(to, 0o777)
	case strings.HasPrefix(e.Target, tree.Folder+"/"):
		return os.Symlink(root+e.Target, to)
	case e.Target != "":
		return os.Symlink(e.Target, to)
	case e.Kind == home.Link: // the job has only listed it
		return os.Symlink(from, to)
	case e.Sent:
		return cmp.Or(copyAll(to, from), copyMode(to, e))
	}
	// The job has not read it, so only its name, size and mode matter.
	return errors.Join(os.WriteFile(to, nil, 0o666), os.Truncate(to, int64(e.Size)), copyMode(to, e))
}

func copyMode(to string, file *home.Entry) error {
	mode := fs.FileMode(file.Permissions()).Perm()
	if file.Unreadable {
		mode = 0
	} else if file.ReadOnly {
		mode &^= 0o222
	}
	return os.Chmod(to, mode)
}

// linkTheRest is for a directory of inputs in the place of a link. It adds what else that link leads to.
func linkTheRest(to, from string) (err error) {
	inside, _ := os.ReadDir(from)
	for _, entry := range inside {
		to, from := path.Join(to, entry.Name()), path.Join(from, entry.Name())
		if info, missing := os.Lstat(to); missing != nil {
			err = errors.Join(err, os.Symlink(from, to))
		} else if info.IsDir() {
			err = errors.Join(err, linkTheRest(to, from))
		}
	}
	return err
}
