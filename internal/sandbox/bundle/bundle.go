// Package bundle packs the builds of one program, and its limits, into one file.
//
// The SHA-256 of that file is the program's digest. So a job that is pinned to a
// digest is pinned to every build and to the limits, and evidence that carries the
// file carries all that it takes to judge a step. The file is a tar archive:
//
//	limits.json
//	builds/wasm
//	builds/linux/amd64
package bundle

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// MaxBytes bounds a packed bundle.
	MaxBytes = 512 << 20
	// MaxCores bounds [Limits.Cores].
	MaxCores = 64

	limitsName, buildsPrefix = "limits.json", "builds/"
)

// Limits tell a program that has failed from one that is merely demanding.
type Limits struct {
	// What the program may use beyond its input and its state.
	MemoryBytes uint64 `json:"memory_bytes"`
	// The processor time that one step may take.
	StepMs int64 `json:"step_ms"`
	// The size of all the files that an executable may write. It is zero for a step function.
	DiskBytes uint64 `json:"disk_bytes,omitzero"`
	// ExpectedSteps is no limit. It is how many steps an executable took in its trial, or zero.
	ExpectedSteps uint64 `json:"expected_steps,omitzero"`
	// PeakBytes is no limit either. It is the most memory that an executable took in its trial, or zero.
	PeakBytes uint64 `json:"peak_bytes,omitzero"`
	// Cores is how many an executable's job asks for, if that is more than one. No result depends on it.
	Cores uint32 `json:"cores,omitzero"`
	// SoftwareSHA256 and SoftwareBytes are no limits either. They name the blob of [pb.Bundle.Software], if there is one.
	SoftwareSHA256 []byte `json:"software_sha256,omitzero"`
	SoftwareBytes  uint64 `json:"software_bytes,omitzero"`
}

// Software returns nil if the bundle holds all of the program.
func (l Limits) Software() *pb.Content {
	if l.SoftwareSHA256 == nil {
		return nil
	}
	return &pb.Content{Sha256: l.SoftwareSHA256, Size: l.SoftwareBytes}
}

// SetSoftware is the reverse of that.
func (l *Limits) SetSoftware(c *pb.Content) { l.SoftwareSHA256, l.SoftwareBytes = c.Sha256, c.Size }

// DefaultLimits end an endless loop before the leader's timeout does, so that it
// earns no worker any suspicion.
var DefaultLimits = Limits{MemoryBytes: 256 << 20, StepMs: 5000}

// A Bundle is a program that is not built in.
type Bundle struct {
	Limits
	// Builds holds the code for each platform. All must give the same bits.
	Builds map[string][]byte
}

// Check returns an error unless the bundle can be packed.
func (b *Bundle) Check() error {
	const maxMemoryBytes, maxDiskBytes, maxStepMs = 1 << 40, 1 << 40, 24 * 60 * 60 * 1000
	switch {
	case len(b.Builds) == 0:
		return errors.New("a program has at least one build")
	case b.MemoryBytes < 1<<20 || b.MemoryBytes > maxMemoryBytes:
		return errors.New("a program's memory is from 1 MiB to 1 TiB")
	case b.StepMs < 1 || b.StepMs > maxStepMs:
		return errors.New("the limit on a step is from a millisecond to a day")
	case b.Cores > MaxCores || b.Cores > 0 && !IsExecutable(b.Builds[Native]):
		return fmt.Errorf("only an unmodified executable can ask for cores, and for at most %d", MaxCores)
	case b.Software() != nil && !(IsExecutable(b.Builds[Native]) && content.IsBlob(b.Software()) && content.Valid(b.Software())):
		return errors.New("only an unmodified executable has software beside its bundle, and that is a blob")
	case IsExecutable(b.Builds[Native]) && len(b.Builds) > 1:
		return errors.New("an unmodified executable is its program's only build")
	case IsExecutable(b.Builds[Native]) != (b.DiskBytes > 0) || b.DiskBytes > maxDiskBytes:
		return errors.New("an unmodified executable may write up to 1 TiB of files, which must be stated, and a step function writes none")
	}
	for platform, code := range b.Builds {
		if err := checkPlatform(platform, code); err != nil {
			return err
		}
	}
	return nil
}

// Platforms returns those that it has builds for, in order.
func (b *Bundle) Platforms() []string { return slices.Sorted(maps.Keys(b.Builds)) }

// Pack returns the bundle's file. The same builds and limits give the same bytes.
func (b *Bundle) Pack() ([]byte, error) {
	if err := b.Check(); err != nil {
		return nil, err
	}
	size := 2*content.MaxInlineBytes + 16<<10 // for all but the builds, so that those are copied only once
	for _, code := range b.Builds {
		size += len(code)
	}
	file := bytes.NewBuffer(make([]byte, 0, size))
	archive := tar.NewWriter(file)
	add := func(name string, data []byte) error {
		if err := archive.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(data)), Format: tar.FormatUSTAR}); err != nil {
			return err
		}
		_, err := archive.Write(data)
		return err
	}
	limits, err := json.Marshal(b.Limits)
	err = errors.Join(err, add(limitsName, limits))
	for _, platform := range b.Platforms() {
		err = errors.Join(err, add(buildsPrefix+platform, b.Builds[platform]))
	}
	if err := errors.Join(err, archive.Close()); err != nil {
		return nil, err
	}
	if file.Len() > MaxBytes {
		return nil, fmt.Errorf("a program's builds may take %d MiB in all", MaxBytes>>20)
	}
	// An archive may end in any amount of zeros. With these it is always a blob,
	// which a worker fetches once, where a small one would ride in every task.
	file.Write(make([]byte, max(0, 2*content.MaxInlineBytes-file.Len())))
	return file.Bytes(), nil
}

// Unpack reads a bundle's file. The builds share its bytes.
func Unpack(file []byte) (*Bundle, error) {
	b := &Bundle{Builds: map[string][]byte{}}
	in := bytes.NewReader(file)
	for archive := tar.NewReader(in); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return b, b.Check()
		}
		if err != nil || header.Size > int64(in.Len()) {
			return nil, errors.New("this is not a program's bundle")
		}
		data := file[len(file)-in.Len():][:header.Size]
		if platform, ok := strings.CutPrefix(header.Name, buildsPrefix); ok && b.Builds[platform] == nil {
			b.Builds[platform] = data
		} else if header.Name != limitsName || json.Unmarshal(data, &b.Limits) != nil {
			return nil, fmt.Errorf("the bundle's %.60q makes no sense", header.Name)
		}
	}
}

// Describe returns what the ledger keeps of a bundle that packs to this size.
func (b *Bundle) Describe(size uint64) *pb.Bundle {
	return &pb.Bundle{Size: size, Platforms: b.Platforms(), MemoryBytes: b.MemoryBytes, StepMs: b.StepMs, DiskBytes: b.DiskBytes, ExpectedSteps: b.ExpectedSteps, PeakBytes: b.PeakBytes, Cores: b.Cores, Software: b.Software()}
}
