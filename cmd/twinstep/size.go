package main

import (
	"errors"

	"github.com/dustin/go-humanize"
)

// A size is a flag's number of bytes, as people write it: 512MB, 2GiB.
type size uint64

func (s *size) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	if err != nil {
		return errors.New("want a size such as 512MB or 2GiB")
	}
	*s = size(bytes)
	return nil
}

func (s size) String() string {
	if s == 0 {
		return ""
	}
	return humanize.Bytes(uint64(s))
}

func (size) Type() string { return "SIZE" }
