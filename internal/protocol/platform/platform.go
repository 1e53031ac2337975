// Package platform matches the builds of a program to the workers that can run them.
package platform

import (
	"slices"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Runs reports whether a worker with these platforms can run a job's program.
func Runs(platforms []string, spec *pb.Spec) bool {
	return spec.GetBundle() == nil || Choose(platforms, spec) != ""
}

// Choose returns the first of a worker's platforms that a job has a build for. It
// returns "" if there is none, or if the program is built in.
func Choose(platforms []string, spec *pb.Spec) string {
	for _, p := range platforms {
		if slices.Contains(spec.GetBundle().GetPlatforms(), p) {
			return p
		}
	}
	return ""
}

// Module is the platform of a WebAssembly build.
const Module = "wasm"

// Decides reports whether a build is the one whose result counts. If a job has two, that is the native one.
func Decides(build string, spec *pb.Spec) bool {
	return build != Module || len(spec.GetBundle().GetPlatforms()) < 2
}

// NeedsJail reports whether some build of a job's program is native code.
func NeedsJail(spec *pb.Spec) bool {
	return slices.ContainsFunc(spec.GetBundle().GetPlatforms(), func(p string) bool { return p != Module })
}

// Plausible reports whether a worker could have so many platforms, with such long names.
func Plausible(platforms []string) bool {
	const maxPlatforms, maxBytes = 2, 256
	return len(platforms) <= maxPlatforms && !slices.ContainsFunc(platforms, func(p string) bool { return len(p) > maxBytes })
}
