package statement

import pb "github.com/twinstep/twinstep/proto/twinstep/v1"

// A Spec is all of a [pb.Spec] that a worker signs. content.proto explains the fields.
type Spec struct {
	Program    Hex      `json:"program"`
	Input      Content  `json:"input"`
	Args       []string `json:"args,omitempty"`
	Variables  []string `json:"variables,omitempty"`
	Files      []Mount  `json:"files,omitempty"`
	Steps      uint64   `json:"steps"`
	Partial    bool     `json:"partial,omitempty"`
	StateBytes uint64   `json:"stateBytes"`
	Layout     *Layout  `json:"layout,omitempty"`
	Bundle     *Bundle  `json:"bundle,omitempty"`
	Seed       uint64   `json:"seed,omitempty,string"`
	Submitted  uint32   `json:"submitted,omitempty"`
	Leg        *Leg     `json:"leg,omitempty"`

	SpareSumsBytes uint32 `json:"spareSumsBytes,omitempty"`
}

// Content is a [pb.Content] without its bytes.
type Content struct {
	SHA256 Hex    `json:"sha256"`
	Size   uint64 `json:"size"`
}

// Mount is a [pb.Mount].
type Mount struct {
	Name     string  `json:"name"`
	Pack     Content `json:"pack"`
	Root     Hex     `json:"root"`
	From     string  `json:"from"`
	OutputOf string  `json:"outputOf,omitempty"`

	ChangedNs int64  `json:"changedNs,omitempty,string"`
	Origin    uint32 `json:"origin,omitempty"`
}

// Layout is a [pb.Layout].
type Layout struct {
	StretchStates    uint32 `json:"stretchStates"`
	FingerprintBytes uint32 `json:"fingerprintBytes"`
}

// Bundle is a [pb.Bundle].
type Bundle struct {
	Size        uint64   `json:"size"`
	Platforms   []string `json:"platforms,omitempty"`
	MemoryBytes uint64   `json:"memoryBytes"`
	StepMs      uint64   `json:"stepMs"`
	DiskBytes   uint64   `json:"diskBytes"`

	ExpectedSteps uint64   `json:"expectedSteps"`
	Software      *Content `json:"software,omitempty"`
	Cores         uint32   `json:"cores,omitzero"`
	PeakBytes     uint64   `json:"peakBytes,omitzero"`
}

func specOf(p *pb.Spec) *Spec {
	s := &Spec{
		Program: p.GetProgram(), Input: contentOf(p.GetInput()), Args: p.GetArgs(), Variables: p.GetVariables(),
		Steps: p.GetSteps(), Partial: p.GetPartial(), StateBytes: p.GetStateBytes(), Seed: p.GetSeed(), Submitted: p.GetSubmitted(), Leg: legOf(p.GetLeg()),
		SpareSumsBytes: p.GetSpareSumsBytes(),
	}
	for _, m := range p.GetFiles() {
		s.Files = append(s.Files, Mount{m.Name, contentOf(m.Pack), m.Root, m.From, m.OutputOf, m.ChangedNs, m.Origin})
	}
	if l := p.GetLayout(); l != nil {
		s.Layout = &Layout{l.StretchStates, l.FingerprintBytes}
	}
	if b := p.GetBundle(); b != nil {
		s.Bundle = &Bundle{b.Size, b.Platforms, b.MemoryBytes, uint64(b.StepMs), b.DiskBytes, b.ExpectedSteps, nil, b.Cores, b.PeakBytes}
		if b.Software != nil {
			s.Bundle.Software = new(contentOf(b.Software))
		}
	}
	return s
}

func contentOf(c *pb.Content) Content { return Content{c.GetSha256(), c.GetSize()} }

func (s *Spec) proto() *pb.Spec {
	p := &pb.Spec{Program: s.Program, Input: s.Input.proto(), Args: s.Args, Variables: s.Variables, Steps: s.Steps, Partial: s.Partial, StateBytes: s.StateBytes, Seed: s.Seed, Submitted: s.Submitted}
	p.Leg, p.SpareSumsBytes = s.Leg.proto(), s.SpareSumsBytes
	for _, m := range s.Files {
		p.Files = append(p.Files, &pb.Mount{Name: m.Name, Pack: m.Pack.proto(), Root: m.Root, From: m.From, OutputOf: m.OutputOf, ChangedNs: m.ChangedNs, Origin: m.Origin})
	}
	if l := s.Layout; l != nil {
		p.Layout = &pb.Layout{StretchStates: l.StretchStates, FingerprintBytes: l.FingerprintBytes}
	}
	if b := s.Bundle; b != nil {
		p.Bundle = &pb.Bundle{Size: b.Size, Platforms: b.Platforms, MemoryBytes: b.MemoryBytes, StepMs: int64(b.StepMs), DiskBytes: b.DiskBytes, ExpectedSteps: b.ExpectedSteps, Cores: b.Cores, PeakBytes: b.PeakBytes}
		if b.Software != nil {
			p.Bundle.Software = b.Software.proto()
		}
	}
	return p
}

func (c Content) proto() *pb.Content { return &pb.Content{Sha256: c.SHA256, Size: c.Size} }
