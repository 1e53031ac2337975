package capture

import (
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

func TestTheVersionsOfTheCLibraryMentionNoVariable(t *testing.T) {
	if mentions([]byte("\x00GLIBC_PRIVATE\x00"), "PRIVATE", false) || !mentions([]byte("\x00GLIBC_PRIVATE\x00PRIVATEDRAG"), "PRIVATE", false) {
		t.Error("every static executable would be refused while PRIVATE is set, or none")
	}
}

func TestASettingIsNotPassedOverForItsSpelling(t *testing.T) {
	if IsHarmless("SST_PROXY") || !IsHarmless("https_proxy") || !IsHarmless("NO_PROXY") {
		t.Error("only the proxy of a network is harmless")
	}
	for name, want := range map[string]bool{"model.co2": true, "wind-speed": true, "2XCO2": true, "_": false, "BASH_FUNC_module%%": false} {
		t.Setenv(name, "560")
		if _, stays := stayingHere(new(home.Tree))[name]; stays != want {
			t.Errorf("%s is withheld: %v", name, stays)
		}
	}
}
