package whole

import (
	"bytes"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/testbed/known"
)

const crash = "segmentation fault"

// wantRare holds each deed of rare.c to what it prints in Linux, in one run and in one that is restored.
func wantRare(t *testing.T, deeds map[string]string, flags ...string) {
	p := compileThreaded(t, "testdata/rare.c", flags...)
	for deed, want := range deeds {
		store := chunk.Map{}
		m, restored := start(t, p, newJob(store, deed)), start(t, p, newJob(store, deed))
		must(0, m.Step())
		must(0, restored.Restore(bytes.NewReader(save(t, m))))
		for _, err := range []error{finish(m), finish(restored)} {
			if (err != nil) != (want == crash) || err != nil && !strings.Contains(err.Error(), crash) {
				t.Fatalf("%q: %v", deed, err)
			}
		}
		if want != crash && read(t, m, "stdout") != want {
			t.Errorf("%q: it printed %q, want %q", deed, read(t, m, "stdout"), want)
		}
	}
}

func TestAStaticVariableCanBeProtected(t *testing.T) {
	wantRare(t, map[string]string{"read-only": crash, "closed": crash, "opened": ""})
}

func TestTheFirstStackCanBeProtected(t *testing.T) {
	wantRare(t, map[string]string{"stack": crash})
}

func TestAStackThatMayHoldCodeCanBeMadeReadOnly(t *testing.T) {
	wantRare(t, map[string]string{"stack": crash, "code on the stack": "5 5"}, "-Wl,-z,execstack")
}

func TestKnownBugAStackThatMayHoldCodeCannotBeClosed(t *testing.T) {
	known.Failing(t, "break-jail2-5")
	wantRare(t, map[string]string{"closed stack": crash}, "-Wl,-z,execstack")
}

func TestAThreadsClockStandsStillWhileItWaits(t *testing.T) {
	wantRare(t, map[string]string{"threads": "1 1 1 1 1"})
}

func TestAProgramHasOnlyTheClocksOfLinux(t *testing.T) {
	wantRare(t, map[string]string{"clocks": "-22 -22 -22 22 -1 1 1"})
}

func TestAReadOnlyPrivateMappingShowsWhatASharedOneHasStored(t *testing.T) {
	wantRare(t, map[string]string{"never writable": "7 0"})
}

func TestKnownBugAPrivatePageThatWasOnceWritableMissesWhatASharedOneHasStored(t *testing.T) {
	known.Failing(t, "break-jail2-5")
	wantRare(t, map[string]string{"synced, read-only": "7 1"})
}

func TestAPrivatePageKeepsWhatWasWrittenToItWhenASharedOneIsStored(t *testing.T) {
	wantRare(t, map[string]string{"cleared, stored": "0"})
}

func TestKnownBugAPrivatePageThatIsStillAsItsFileFollowsAWrite(t *testing.T) {
	known.Failing(t, "break-jail6-1")
	wantRare(t, map[string]string{"cleared, written": "0"})
}

func TestAPrivatePageKeepsWhatWasWrittenToItOnceItIsReadOnly(t *testing.T) {
	wantRare(t, map[string]string{"cleared, protected": "0"})
}

func TestKnownBugAWritablePrivateMappingMissesWhatASharedOneHasStored(t *testing.T) {
	known.Failing(t, "break-jail2-5")
	wantRare(t, map[string]string{"synced": "7 1"})
}

func TestKnownBugAPrivateMappingMissesAWriteThatIsNotYetStored(t *testing.T) {
	known.Failing(t, "break-jail2-5")
	wantRare(t, map[string]string{"unsynced": "7 1"})
}
