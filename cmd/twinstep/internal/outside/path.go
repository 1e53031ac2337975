package outside

import (
	"bytes"
	"io"
	"slices"
)

// NamesItsCopy reports whether one of these files of the run in dir holds the path at which that run had its folder.
func NamesItsCopy(dir string, differences []Difference) bool {
	return slices.ContainsFunc(differences, func(d Difference) bool {
		file, err := openLeft(dir, d.Name)
		if err != nil {
			return false
		}
		defer file.Close()
		return holds(file, []byte(dir+rootSuffix))
	})
}

func holds(file io.Reader, text []byte) bool {
	const blockBytes = 1 << 20
	window := make([]byte, len(text)+blockBytes) // it begins with the end of the last block
	for {
		n, err := io.ReadFull(file, window[len(text):])
		if found := bytes.Contains(window[:len(text)+n], text); found || err != nil {
			return found
		}
		copy(window, window[blockBytes:])
	}
}
