//go:build !amd64

package image

// LabsEstimates needs x86-64.
func LabsEstimates() []byte { return nil }
