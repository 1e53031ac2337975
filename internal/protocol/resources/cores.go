package resources

import pb "github.com/twinstep/twinstep/proto/twinstep/v1"

// A slot is one core. A job's ranks can take turns, with the same result, so no worker has too few slots for a job.

// Cores returns how many a job asks for.
func Cores(spec *pb.Spec) int { return int(max(spec.GetBundle().GetCores(), 1)) }

// Slots returns how many a job takes on a worker that has so many.
func Slots(spec *pb.Spec, of int) int { return min(Cores(spec), max(of, 1)) }

// Turns returns how many times as long a job takes on such a worker as with all its cores.
func Turns(spec *pb.Spec, slots int) int {
	if cores := Cores(spec); cores > slots {
		return (cores-1)/max(slots, 1) + 1
	}
	return 1
}
