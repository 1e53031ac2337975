package explain

import "time"

// The leader's own loop.
const (
	// Of more, one question has the waits of this many worked out. The answer for each is given again for so long.
	waitsPerQuestion, waitLasts = 8, time.Minute
)

// Budgets. A slot is one that the operator declared.
const (
	// An owner has far more slots than were declared if it does this many times their work. The
	// operator is told once such owners do this share of all the work.
	farMore, shareToReport = 1.5, 0.1
)
