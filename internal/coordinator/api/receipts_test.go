package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/storage/receipt"
)

func TestTheInputsOfOneJobCannotFillANodeWithTheirNames(t *testing.T) {
	d := draft{cover: receipt.Cover{Files: map[string]receipt.Listing{}}}
	files := slices.Repeat([]sandbox.File{{Name: strings.Repeat("a", 1000)}}, 20_000)
	for mount := range folder.MaxMounts {
		d.list(fmt.Sprint(mount), files)
	}
	if d.list("output", files[:1]); len(d.cover.Files) != 2 || len(d.cover.Files["0"]) != len(files) || d.cover.Files["output"] == nil {
		t.Errorf("it lists %d sources, and not just the first input and the small output", len(d.cover.Files))
	}
}
