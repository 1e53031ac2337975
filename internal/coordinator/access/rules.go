// Package access decides who may call what, and how much.
//
// Every procedure has a [Rule] (rules.go). The [Guard] applies it before a byte
// of the request is read (guard.go), and keeps each token within its bounds
// (limits.go). Of a worker it checks only the certificate: whether that key is
// still enrolled, and what the worker may cost, is for package fleet to say.
package access

import (
	"github.com/twinstep/twinstep/proto/twinstep/ledger/ledgerpbconnect"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// A Rule says who may make a call: the holder of a token with one of the roles,
// or of a certificate.
type Rule struct {
	roles        []pb.Role
	worker, node bool
	// local calls are answered without a leader, from whatever this node knows.
	local bool
}

// The rules that several calls share.
var (
	MayOperate = Rule{roles: []pb.Role{pb.Role_ROLE_OPERATOR}}
	MaySubmit  = Rule{roles: []pb.Role{pb.Role_ROLE_OPERATOR, pb.Role_ROLE_SUBMITTER}}
	MayRead    = Rule{roles: []pb.Role{pb.Role_ROLE_OPERATOR, pb.Role_ROLE_SUBMITTER, pb.Role_ROLE_READER}}
	// MayMonitor works when the cluster does not.
	MayMonitor = Rule{roles: MayRead.roles, local: true}
)

// rules lists every procedure. One that is missing is open to nobody.
var rules = map[string]Rule{
	twinstepv1connect.LabServiceSubmitProcedure:       MaySubmit,
	twinstepv1connect.LabServiceCancelProcedure:       MaySubmit,
	twinstepv1connect.LabServiceRetryProcedure:        MaySubmit,
	twinstepv1connect.LabServiceListBatchesProcedure:  MayRead,
	twinstepv1connect.LabServiceListResultsProcedure:  MayRead,
	twinstepv1connect.LabServiceListVerdictsProcedure: MayRead,
	twinstepv1connect.LabServiceGetJobProcedure:       MayRead,
	twinstepv1connect.LabServiceGetEvidenceProcedure:  MayRead,
	twinstepv1connect.LabServiceAddProgramProcedure:   MaySubmit,
	twinstepv1connect.LabServiceListProgramsProcedure: MayRead,
	twinstepv1connect.LabServiceAuditProcedure:        MaySubmit,
	twinstepv1connect.LabServiceListAlarmsProcedure:   MayRead,

	twinstepv1connect.OperatorServiceGetNodeProcedure:      MayMonitor,
	twinstepv1connect.OperatorServiceListWorkersProcedure:  MayRead,
	twinstepv1connect.OperatorServiceBackupProcedure:       MayOperate,
	twinstepv1connect.OperatorServiceDropOutputsProcedure:  MayOperate,
	twinstepv1connect.OperatorServiceCreateTokenProcedure:  MayOperate,
	twinstepv1connect.OperatorServiceListTokensProcedure:   MayOperate,
	twinstepv1connect.OperatorServiceRevokeTokensProcedure: MayOperate,
	twinstepv1connect.OperatorServiceTakeMeasureProcedure:  MayOperate,
	twinstepv1connect.OperatorServiceListOwnersProcedure:   MayRead,
	twinstepv1connect.OperatorServiceSetOwnerProcedure:     MayOperate,

	twinstepv1connect.OverviewServiceListWaitsProcedure:    MayRead,
	twinstepv1connect.OverviewServiceFindBatchesProcedure:  MayRead,
	twinstepv1connect.OverviewServiceFindAlarmsProcedure:   MayRead,
	twinstepv1connect.OverviewServiceFindJobsProcedure:     MayRead,
	twinstepv1connect.OverviewServiceFindVerdictsProcedure: MayRead,

	twinstepv1connect.FleetServiceEnrolProcedure:  {roles: []pb.Role{pb.Role_ROLE_JOIN}},
	twinstepv1connect.FleetServiceAttendProcedure: {worker: true},

	ledgerpbconnect.PeerServiceRelayProcedure:       {node: true},
	ledgerpbconnect.PeerServiceListPresentProcedure: {node: true},
	ledgerpbconnect.PeerServiceListWaitsProcedure:   {node: true},
}
