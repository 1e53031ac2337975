package blobsync

import (
	"errors"
	"testing"
)

func TestATemporaryPackAsksForRoomFirst(t *testing.T) {
	disk, errFull := newSyncer(t, "only").Spool(t.Context()), errors.New("the disk is full")
	defer disk.Close()
	if disk.Room == nil {
		t.Fatal("it has no budget")
	}
	disk.Room = func(int) (func(), error) { return nil, errFull }
	draft, err := disk.Draft()
	if err == nil {
		_, err = draft.Write([]byte("a chunk"))
	}
	if !errors.Is(err, errFull) {
		t.Errorf("the write gave %v", err)
	}
}
