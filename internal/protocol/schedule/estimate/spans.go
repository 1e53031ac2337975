package estimate

// SpanShare returns the part of a job that lies between two states. The second is zero for its end.
func SpanShare(job *Job, from, to uint64) float64 {
	steps := max(LikelySteps(job), to, 1)
	if to == 0 {
		to = steps
	}
	return max(float64(to)-float64(from), 1) / float64(steps)
}

// Share returns the part of its job that the drawn party has to take.
func (d Debt) Share() float64 {
	if !d.IsSpan {
		return 1
	}
	return SpanShare(d.Job, d.SpanFrom, d.SpanTo)
}
