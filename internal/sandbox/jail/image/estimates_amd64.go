package image

// LabsEstimates returns what [RecordEstimates] makes of this processor.
func LabsEstimates() []byte { return RecordEstimates(HostsEstimate) }

// HostsEstimate runs rsqrtss or rcpss.
func HostsEstimate(bits uint32, ofRoot bool) uint32
