package client

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestASubmissionSendsNoToken(t *testing.T) {
	t.Parallel()
	token, dir := "twinstep1_"+strings.Repeat("a", 120), t.TempDir()
	file := filepath.Join(dir, "notes")
	if err := os.WriteFile(file, []byte(strings.Repeat(" ", 1<<20)+token), 0o600); err != nil {
		t.Fatal(err)
	}
	c, nodes := fakeCluster(t, 1)
	for i, job := range []Job{
		{Input: []byte(token)}, {InputFile: file}, {Args: []string{"-t", token}},
		{Files: []File{{Path: file}}}, {Files: []File{{Path: dir}}}, {Files: []File{{Name: "a", Data: []byte(token)}}},
	} {
		_, err := c.Submit(t.Context(), "b", []Job{job}, nil)
		if refused, ok := errors.AsType[*JobError](err); !ok || !strings.Contains(refused.Reason, "twinstep token") {
			t.Errorf("job %d got %v", i, err)
		}
	}
	if nodes[0].calls.Load()+nodes[0].puts.Load() > 0 {
		t.Error("something was sent")
	}
}
