package main

import (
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
