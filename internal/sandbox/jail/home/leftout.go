package home

import (
	"maps"
	"path"
)

// leaveOut takes a name that does not travel out of a listing that no trial has seen, so that a job can go through the rest.
// A job that names such a directory still fails, since [Tree.Unsent] has it. Outside the folder only the listing can ensure that.
func (r *Recorder) leaveOut(dir, name string) {
	names := r.Entries[dir].Names
	if names[name] == 0 || r.Entries[path.Join(dir, name)] != nil || names[name] != File && !Within(r.Folder, dir) {
		return
	}
	if r.leftOut == nil {
		r.leftOut = map[string]map[string]Kind{}
	}
	if r.leftOut[dir] == nil {
		r.leftOut[dir] = map[string]Kind{}
	}
	r.leftOut[dir][name] = names[name]
	delete(names, name)
}

// putBack undoes that, for a name that a later trial meets, or that the lab includes itself.
func (r *Recorder) putBack(dir, name string) {
	if kind, ok := r.leftOut[dir][name]; ok {
		r.Entries[dir].Names[name] = kind
		delete(r.leftOut[dir], name)
	}
}

// List is [Tree.List] for a caller that is no trial. It gives the names that are left out too, and they stay so.
func (r *Recorder) List(dir string) (map[string]Kind, error) {
	if len(r.leftOut[dir]) == 0 {
		return r.Tree.List(dir)
	}
	names := maps.Clone(r.leftOut[dir])
	maps.Copy(names, r.Entries[dir].Listing())
	return names, nil
}
