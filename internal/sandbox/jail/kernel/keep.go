package kernel

import "io"

// dropUnkept is for the exit. It removes the files that the lab does not want back, so that no worker sends them.
func (fs *fileSystem) dropUnkept() error {
	keep := fs.Home.Keep
	if keep.KeepsAll() {
		return nil
	}
	var written []string
	err := fs.Files.EachOutput(func(name string, _ uint64, _ io.Reader) error {
		written = append(written, name)
		return nil
	})
	if pattern := keep.Unmatched(written); err == nil && pattern != "" {
		return failure("--keep %.100q matches none of the files that it wrote: mend that, or give it to --keep-if-there", pattern)
	}
	for i := 0; i < len(written) && err == nil; i++ {
		if !keep.Keeps(written[i]) {
			err = fs.Files.Remove(written[i])
		}
	}
	return err
}
