package outside

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// linksIn describes the symbolic links below a folder, by path.
func linksIn(folder string) map[string]fs.FileInfo {
	links := map[string]fs.FileInfo{}
	filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type() == fs.ModeSymlink {
			links[path], _ = entry.Info()
		}
		return nil
	})
	return links
}

// redirectLinks is for a job that has seen its folder at another path. The links that it has made to that path then lead into the folder again.
func redirectLinks(folder, seen string, before map[string]fs.FileInfo) (err error) {
	for link := range linksIn(folder) {
		if target, _ := os.Readlink(link); seen != folder && before[link] == nil && home.Within(seen, target) && !home.Within(folder, target) {
			err = errors.Join(err, os.Remove(link), os.Symlink(folder+target[len(seen):], link))
		}
	}
	return err
}

// settleLinks does what the jail does at a job's exit: each link that the job has made to what it wrote becomes a copy of that.
func settleLinks(folder string, before map[string]fs.FileInfo) (err error) {
	copies, gone := map[string]string{}, map[string]bool{}
	real, _ := filepath.EvalSymlinks(folder)
	for link, info := range linksIn(folder) {
		end, dangles := filepath.EvalSymlinks(link)
		isLabs := os.SameFile(before[link], info) && before[link].ModTime().Equal(info.ModTime())
		if dangles != nil || isLabs || !home.Within(real, end) || home.Within(end, real+link[len(folder):]) {
			continue
		}
		written, walkErr := writtenIn(end)
		for _, name := range written {
			copies[filepath.Join(link, name)], gone[link] = filepath.Join(end, name), true
		}
		err = errors.Join(err, walkErr)
	}
	for link := range gone {
		err = errors.Join(err, os.Remove(link))
	}
	for to, from := range copies {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o777), os.Link(from, to))
	}
	return err
}
