package home

import (
	"path"
	"strings"
)

// Follow returns where a path leads, with each link in it replaced by its target. A link at the end is
// replaced only if last is set. find is asked about each element.
func Follow(name string, last bool, find func(string) (*Entry, error)) (string, error) {
	return FollowIf(name, last, find, func(_, _ string) bool { return true })
}

// MaxLinks is how many one path may lead through, as in Linux.
const MaxLinks = 40

// FollowIf is [Follow], but asks whether it may search each directory for the rest of the path.
func FollowIf(name string, last bool, find func(string) (*Entry, error), maySearch func(dir, rest string) bool) (string, error) {
	for at, links := "/", 0; ; {
		if name = strings.TrimLeft(name, "/"); name != "" && !maySearch(at, name) {
			return "", Obstacle(Forbidden)
		}
		element, rest, onlyDirectory := strings.Cut(name, "/")
		next, final := path.Join(at, element), strings.Trim(rest, "/") == ""
		if IsMadeUp(next) && !final && Within(SharedMemory, path.Join(next, rest)) {
			at, name = next, rest
			continue
		}
		if IsMadeUp(next) || final && !last && !onlyDirectory && name != "" {
			return path.Join(next, rest), nil
		}
		e, err := find(next)
		_, unasked := err.(Unasked)
		switch {
		case final && onlyDirectory && err == nil && e.Kind == File:
			return "", Obstacle(File)
		case final && (unasked || err == nil && e.Kind != Link): // the caller may be about to create it
			return next, nil
		case unasked:
			return "", Unasked(path.Join(next, rest))
		case err != nil:
			return "", err
		case e.Kind == Directory:
			at, name = next, rest
		case e.Kind != Link:
			return "", Obstacle(e.Kind)
		case links == MaxLinks:
			return "", Obstacle(Link)
		default:
			if links, name = links+1, e.Target+name[len(element):]; path.IsAbs(e.Target) {
				at = "/"
			}
		}
	}
}

// An Obstacle is what was in the place of a directory.
type Obstacle Kind

func (o Obstacle) Error() string {
	return map[Kind]string{Missing: "no such directory", Forbidden: "permission denied", File: "not a directory", Link: "too many links"}[Kind(o)]
}
