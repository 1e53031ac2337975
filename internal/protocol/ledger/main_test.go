package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestMain(m *testing.M) { long.Main(m) }
