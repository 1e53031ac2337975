//go:build !linux

package oci

import "errors"

// Unpack needs Linux, as the jail does.
func Unpack(string) (Image, error) { return Image{}, errors.ErrUnsupported }
