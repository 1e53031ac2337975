package whole

import (
	"bytes"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/testbed/known"
)

// These stand for a failure with such a reason.
const crash, refusal = "segmentation fault", "writable private mapping"

// wantRare holds each deed of rare.c to what it prints in Linux, or to a failure, in one run and in one that is restored.
func wantRare(t *testing.T, deeds map[string]string, flags ...string) {
	p := compileThreaded(t, "testdata/rare.c", flags...)
	for deed, want := range deeds {
		store := chunk.Map{}
		m, restored := start(t, p, newJob(store, deed)), start(t, p, newJob(store, deed))
		must(0, m.Step())
		must(0, restored.Restore(bytes.NewReader(save(t, m))))
		fails := want == crash || want == refusal
		for _, err := range []error{finish(m), finish(restored)} {
			if (err != nil) != fails || err != nil && (!strings.Contains(err.Error(), want) || want == crash && strings.Contains(err.Error(), refusal)) {
				t.Fatalf("%q: %v", deed, err)
			}
		}
		if !fails && read(t, m, "stdout") != want {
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

func TestAStackThatMayHoldCodeCanBeClosed(t *testing.T) {
	wantRare(t, map[string]string{"closed stack": crash, "closed stack, read": crash}, "-Wl,-z,execstack")
}

// A translation reads code that the program only runs. Honest workers must give one reason, however they run it.
func TestAJumpToAClosedStackCrashesAlikeInTranslation(t *testing.T) {
	named := compileThreaded(t, "testdata/rare.c", "-Wl,-z,execstack")
	for _, deed := range []string{"closed stack", "closed stack, after a run"} {
		inPlace, translated := finish(start(t, named, newJob(chunk.Map{}, deed))), finish(start(t, withAutomaticSteps(named, Pace{}), newJob(chunk.Map{}, deed)))
		if inPlace == nil || translated == nil || inPlace.Error() != translated.Error() {
			t.Errorf("%q: %v, and in translation %v", deed, inPlace, translated)
		}
	}
}

func TestAThreadsClockStandsStillWhileItWaits(t *testing.T) {
	wantRare(t, map[string]string{"threads": "1 1 1 1 1"})
}

func TestAProgramHasOnlyTheClocksOfLinux(t *testing.T) {
	wantRare(t, map[string]string{"clocks": "-22 -22 -22 22 -1 1 1"})
}

func TestAReadOnlyPrivateMappingShowsWhatASharedOneHasStored(t *testing.T) {
	wantRare(t, map[string]string{"never writable": "7 1"})
}

// In Linux the first two see the change, and the others, which have written the file's own bytes to the page, do not. The jail sees no difference.
func TestAPrivatePageThatMayOrMayNotFollowItsFileFailsTheJobByName(t *testing.T) {
	wantRare(t, map[string]string{
		"synced": refusal, "synced, read-only": refusal,
		"cleared, stored": refusal, "cleared, written": refusal, "cleared, protected": refusal, "changed, printed": refusal,
	})
}

func TestAFileCanChangeBeneathPrivatePagesThatAreNotInDoubt(t *testing.T) {
	wantRare(t, map[string]string{"changed": "1 0 0 7"})
}

func TestKnownBugAPrivateMappingMissesAWriteThatIsNotYetStored(t *testing.T) {
	known.Failing(t, "break-jail2-5", `"unsynced": it printed`)
	wantRare(t, map[string]string{"unsynced": "7 1"})
}
