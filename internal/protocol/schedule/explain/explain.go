// Package explain tells a person what the scheduler has heard, and why a batch waits. It asks the scheduler's own rules, and changes no plan.
package explain

import "github.com/twinstep/twinstep/internal/protocol/schedule/placement"

// A Status explains one scheduler.
type Status struct{ *placement.Scheduler }
