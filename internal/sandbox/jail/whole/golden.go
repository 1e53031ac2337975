package whole

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The golden trace is a small job whose states are known. A machine whose processor or kernel
// gives other states would be convicted for honest work, or, as a referee, would convict others.
// So it takes no native work. This protects honest machines only: a cheat can skip it, and gains
// nothing, since no verdict relies on it.

//go:generate cc -nostdlib -static -Wl,--build-id=none,-z,noseparate-code -o golden/golden.elf golden/golden.S
//go:embed golden/golden.elf
var goldenExecutable []byte

// goldenDigest changes with anything that changes states. So must the version of format.Jail.
const goldenDigest = "5fd032534ab4e315fe67b950ceecba4c"

// Probe returns nil if this machine can set the jail up and reproduces the golden trace in it.
// Otherwise it says why not. It tries once, and keeps its answer until [ProbeAgain] changes that.
func Probe() error {
	if probed.Load() == nil {
		return probe(func(last *error) bool { return last == nil })
	}
	return *probed.Load()
}

// ProbeAgain is [Probe], but tries again after a failure, whose cause may have passed.
// A machine that has once computed other states is never trusted again.
func ProbeAgain() error {
	return probe(func(last *error) bool { return last == nil || *last != nil && !errors.Is(*last, errOtherStates) })
}

var (
	probing sync.Mutex
	probed  atomic.Pointer[error]

	errOtherStates = errors.New("its processor or kernel would make its honest results differ from others'")
)

func probe(due func(last *error) bool) error {
	probing.Lock()
	defer probing.Unlock()
	if due(probed.Load()) {
		err := jail.Probe()
		if err == nil {
			err = reproduce(goldenExecutable)
		}
		probed.Store(&err)
	}
	return *probed.Load()
}

func reproduce(executable []byte) error {
	const steps, memoryBytes, diskBytes = 4, 1 << 20, 1 << 20
	store := chunk.Map{}
	job := func() program.Job {
		return program.Job{Chunks: store, Files: folder.New(store, nil, diskBytes)}
	}
	var digest string
	p, err := Load(&Build{Files: image.Files{Executable: executable}, Function: "advance", Every: 1}, memoryBytes, time.Minute)
	if err == nil {
		defer p.jail.Close()
		digest, _, err = p.digestOfRun(job, steps/2)
	}
	if err == nil && digest != goldenDigest {
		err = fmt.Errorf("%w: its states have the digest %s, and should have %s", errOtherStates, digest, goldenDigest)
	}
	if err != nil {
		return fmt.Errorf("%w: it does not reproduce the jail's golden trace: %w", program.ErrUnfit, err)
	}
	return nil
}

// digestOfRun runs a job, and returns a digest of all its states and their fingerprints, and the files
// that it left. After step moveAt, it moves to a new process. All the jobs that it is given must share their chunks.
func (p *Program) digestOfRun(newJob func() program.Job, moveAt uint64) (string, *folder.Folder, error) {
	m, err := p.start(newJob())
	if err != nil {
		return "", nil, err
	}
	defer func() { m.Close() }()
	for digest := sha256.New(); ; {
		moves := m.Steps == moveAt
		state, err := m.Save(moves)
		if err != nil {
			return "", nil, err
		}
		digest.Write(binary.LittleEndian.AppendUint64(state, m.Fingerprint()))
		if m.Exited {
			return fmt.Sprintf("%.16x", digest.Sum(nil)), m.job.Files, nil
		}
		if moves {
			next, err := p.start(newJob())
			if err != nil {
				return "", nil, err
			}
			m.Close()
			m = next
			if err := m.Restore(bytes.NewReader(state)); err != nil {
				return "", nil, err
			}
		}
		if err := m.Step(); err != nil && !errors.Is(err, program.ErrExited) {
			return "", nil, err
		}
	}
}
