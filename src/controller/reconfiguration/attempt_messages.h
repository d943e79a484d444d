#pragma once

#include <variant>

#include "controller/cluster_state.h"
#include "controller/readiness/readiness.h"
#include "controller/reconfiguration/status_snapshot.h"

/// What a Procedure asks for, and what it is told. Each action names the event that answers it.
namespace walwitness {

namespace action {

/// No event of an earlier action arrives afterwards, except ClaimLost.
struct CancelRequests {};
struct ReportProgress {
  std::string message;
};
/// TimerExpired. Replaces a running timer; nullopt only cancels it.
struct SetTimer {
  std::optional<Duration> delay;
};
/// SnapshotChanged, after each answer.
struct ProbeNodes {
  std::set<std::string> unreachable_nodes;
};
/// MarksPolled.
struct PollMarks {
  CheckMark request;
  /// A host that the stream is moving to, or empty. A drain writes its key before it reads the
  /// records, so either it finds a record that names the host, or a later poll finds the key.
  std::string added_host;
};
/// Counts the stream on `host` until the attempt ends.
struct ReserveHost {
  std::string host;
};
/// PrimaryAuthorized.
struct AuthorizePrimary {
  std::string name;
  bool is_forced = false;
};
/// OriginChosen.
struct ChooseOrigin {};
/// CandidateChecked.
struct CheckCandidate {
  Member primary;
  std::string host;
  Duration timeout;
  std::vector<NodeRecord> other_hosts;
};
/// TermClaimed, and possibly ClaimLost.
struct ClaimTerm {
  PendingConfiguration pending;
};
/// NodeSealed.
struct SealNode {
  Member node;
  DatabaseKind kind;
  Term term;
  Duration timeout;
};
/// LogCopied.
struct CopyLog {
  Member node;
  DatabaseKind kind;
  Synchronize request;
  Duration stall_timeout;
  /// See LogCopy.
  bool should_retry = false;
};
/// TermActivated.
struct ActivateTerm {
  Configuration next;
  bool is_placement_temporary = false;
  std::string summary;
  bool may_lose_commits = false;
};
/// MembersNotified.
struct NotifyMembers {
  Configuration next;
};
/// Sends the configuration to `nodes`, and waits for no answer.
struct AnnounceConfiguration {
  Configuration configuration;
  std::vector<Member> nodes;
};
/// SlotTableRead, from the owner.
struct ReadSlotTable {};
/// RecordEdited. `edit` may run on several versions of the record, and returns false to keep one.
struct EditRecord {
  std::function<bool(StreamRecord&)> edit;
};
/// PrimaryFenced.
struct FencePrimary {
  Configuration configuration;
};

}  // namespace action

namespace event {

struct TimerExpired {};
struct SnapshotChanged {
  StatusSnapshot snapshot;
  bool is_complete = false;
};
struct MarksPolled {
  Status status;
  bool is_added_host_draining = false;
  /// The registry's store has restarted, and no controller has confirmed the stream's record since.
  bool is_record_unconfirmed = false;
};
struct PrimaryAuthorized {
  Status status;
};
struct OriginChosen {
  Result<StreamOrigin> origin;
};
struct CandidateChecked {
  CandidateReadiness readiness;
};
struct TermClaimed {
  Result<StreamRecord> record;
};
struct ClaimLost {
  Error error;
};
struct NodeSealed {
  Member node;
  Result<SealResponse> response;
};
struct LogCopied {
  std::string node;
  Result<Incarnation> incarnation;
};
struct TermActivated {
  Status status;
};
struct MembersNotified {
  /// When the primary and the owner had both answered.
  TimePoint serving_time;
};
struct SlotTableRead {
  Result<GetSlotTableResponse> table;
};
struct RecordEdited {
  /// As it is stored, whether or not the edit has changed it.
  Result<StreamRecord> record;
};
struct PrimaryFenced {
  Result<FenceWitnessesResponse> response;
};

}  // namespace event

using AttemptAction =
    std::variant<action::CancelRequests, action::ReportProgress, action::SetTimer,
                 action::ProbeNodes, action::PollMarks, action::ReserveHost,
                 action::AuthorizePrimary, action::ChooseOrigin, action::CheckCandidate,
                 action::ClaimTerm, action::SealNode, action::CopyLog, action::ActivateTerm,
                 action::NotifyMembers, action::AnnounceConfiguration, action::ReadSlotTable,
                 action::EditRecord, action::FencePrimary>;

using AttemptEvent =
    std::variant<event::TimerExpired, event::SnapshotChanged, event::MarksPolled,
                 event::PrimaryAuthorized, event::OriginChosen, event::CandidateChecked,
                 event::TermClaimed, event::ClaimLost, event::NodeSealed, event::LogCopied,
                 event::TermActivated, event::MembersNotified, event::SlotTableRead,
                 event::RecordEdited, event::PrimaryFenced>;

}  // namespace walwitness
