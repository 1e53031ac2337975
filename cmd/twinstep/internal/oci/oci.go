// Package oci unpacks the archive of a container's image into the user's cache.
package oci

// An Image is an unpacked one.
type Image struct {
	// Dir is its "/".
	Dir string
	// Variables are those that its containers begin with, as NAME=VALUE.
	Variables []string
}
