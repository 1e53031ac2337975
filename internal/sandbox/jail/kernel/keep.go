package kernel

import (
	"io"
	"strings"
)

// dropUnkept is for the exit. It removes the files that the lab does not want back, so that no worker sends them.
func (fs *fileSystem) dropUnkept() error {
	if len(fs.Home.Keep) == 0 {
		return nil
	}
	var unkept []string
	var hasMatched bool
	err := fs.Files.EachOutput(func(name string, _ uint64, _ io.Reader) error {
		if !fs.Home.Keep.Keeps(name) {
			unkept = append(unkept, name)
		} else if !hasMatched {
			hasMatched = fs.Home.Keep.Matches(name)
		}
		return nil
	})
	if err == nil && !hasMatched && len(unkept) > 0 { // a slip in a pattern must not throw a night away
		return failure("--keep %.100q matches none of the files that it wrote, such as %.100q", strings.Join(fs.Home.Keep, " "), unkept[0])
	}
	for i := 0; i < len(unkept) && err == nil; i++ {
		err = fs.Files.Remove(unkept[i])
	}
	return err
}
