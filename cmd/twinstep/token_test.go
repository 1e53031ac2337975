package main

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestATokenThatMayHaveBeenCreatedIsPrinted(t *testing.T) {
	long.Test(t)
	s, bucket := idleSiteWithBackup(t, 1)
	bucket.down.Store(true)
	output, err := s.try("token", "create", "--role", "operator", "--name", "next", "--timeout", "1s")
	if err == nil {
		t.Fatalf("it was confirmed without the bucket: %s", output)
	}
	for line := range strings.Lines(output) {
		if _, err := identity.ParseToken(line); err == nil {
			return
		}
	}
	t.Errorf("nobody has the secret: %s", output)
}

func TestAnInterruptedTokenCreatePrintsItsToken(t *testing.T) {
	long.Test(t)
	if runtime.GOOS == "windows" {
		t.Skip("it cannot send an interrupt")
	}
	s, bucket := idleSiteWithBackup(t, 1)
	bucket.down.Store(true)
	var printed strings.Builder
	create := s.command("token", "create", "--role", "operator", "--name", "next", "--timeout", "1h")
	create.Stdout = &printed
	s.must(create.Start())
	s.must(s.Until(t.Context(), "the cluster to have the token", func() (bool, error) {
		listed, _ := s.try("token", "--json")
		return strings.Contains(listed, `"next"`), nil
	}))
	s.must(create.Process.Signal(os.Interrupt))
	failure := create.Wait()
	if _, err := identity.ParseToken(printed.String()); err != nil || failure == nil {
		t.Errorf("it printed %q, and ended with %v", &printed, failure)
	}
}
