#include "postgres_module/output.h"

#include <utility>

#include "postgres_module/confirmation.h"
#include "postgres_module/replay.h"
#include "postgres_module/reply_log.h"
#include "postgres_module/settings.h"
#include "postgres_module/shutdown.h"
#include "postgres_module/term.h"

namespace walwitness::postgres_module {
namespace {

/// ParseComplete, BindComplete, CloseComplete and NoData, which have no body.
constexpr char kEmptyMessageTypes[] = "123n";
/// The same, ParameterDescription, RowDescription, DataRow, CopyData and CommandComplete. An error
/// can replace these without a loss of session state.
constexpr char kReplaceableMessageTypes[] = "123ntTDdC";
/// RowDescription, DataRow and CopyData.
constexpr char kResultMessageTypes[] = "TDd";
/// DataRow, CopyData, FunctionCallResponse, NoticeResponse and CommandComplete.
constexpr char kDataMessageTypes[] = "DdVNC";
constexpr size_t kMaxBufferBytes = 8192;
/// A hold for the log can begin again with the next row, and each costs a flush.
constexpr size_t kMaxLogBufferBytes = 1'000'000;
/// How long an exempt error waits for the confirmation of the replies that precede it.
constexpr int kMaxErrorDelayMs = 1000;

struct MessageHeader {
  char type;
  size_t body_bytes;
};

const PQcommMethods* next_methods = nullptr;
PQcommMethods methods;

/// A sequence of `MessageHeader` and body.
StringInfoData buffer;
bool is_holding = false;
/// A request whose response covers the whole hold, if its index is not 0.
TermRequest hold_request;
/// Whether the hold began before the standby had caught up, which no later event can confirm.
bool is_hold_before_catch_up = false;
/// Whether the hold covers a message for which `depends_on_log`.
bool is_hold_for_log = false;
bool is_hold_for_result = false;
bool is_error_exempt = false;
bool is_callback_registered = false;
/// Whether the buffer has an exempt error, which is sent even without a confirmation.
bool has_delayed_error = false;
bool is_data_output = false;
/// From CopyInResponse until the end of that statement.
bool is_reading_copy_input = false;
/// Whether the server's send buffer has a CommandComplete that precedes its transaction's commit.
bool has_early_completion = false;
/// Whether it has a DataRow.
bool has_unsent_row = false;
bool is_committing = false;
/// Whether a shutdown, or any cause during a commit, is ending the session.
bool is_session_ending = false;

bool can_hold_output() {
  return MyBackendType == B_BACKEND && MessageContext != nullptr && is_session_covered();
}

/// Some drivers take CommandComplete or a row for the commit. The session's last message would
/// flush those, and no module can empty the server's buffer.
bool must_suppress_output() {
  return is_session_ending && (has_early_completion || (is_committing && has_unsent_row));
}

int send_message(char type, const char* body, size_t body_bytes) {
  has_early_completion |= type == 'C' && IsTransactionOrTransactionBlock() && can_hold_output();
  has_unsent_row |= type == 'D';
  return must_suppress_output() ? 0 : next_methods->putmessage(type, body, body_bytes);
}

bool needs_confirmation() {
  if (!can_hold_output()) return false;
  if (!has_caught_up()) return true;
  if (RecoveryInProgress()) return false;
  return !is_protected() || (must_confirm_reads() && !is_term_confirmed());
}

/// False while the server reports an error, commits or aborts.
bool can_raise_error() {
  return InterruptHoldoffCount == 0 && CritSectionCount == 0 && !proc_exit_inprogress;
}

void buffer_message(char type, const char* body, size_t body_bytes) {
  const MessageHeader header{type, body_bytes};
  appendBinaryStringInfo(&buffer, reinterpret_cast<const char*>(&header), sizeof(header));
  appendBinaryStringInfo(&buffer, body, static_cast<int>(body_bytes));
}

/// Calls `visit(type, body, body_bytes)` for each message in the first `buffer_bytes`.
template <typename Visitor>
void visit_messages(int buffer_bytes, Visitor visit) {
  MessageHeader header{};
  for (size_t offset = 0; offset < static_cast<size_t>(buffer_bytes); offset += header.body_bytes) {
    memcpy(&header, buffer.data + offset, sizeof(header));
    offset += sizeof(header);
    visit(header.type, buffer.data + offset, header.body_bytes);
  }
}

/// Empties the buffer. Without `is_confirmed`, drops everything from the first message with a body,
/// up to any delayed error.
void send_buffer(bool is_confirmed) {
  const int buffer_bytes = buffer.len;
  buffer.len = 0;
  bool is_dropping = false;
  visit_messages(buffer_bytes, [&](char type, const char* body, size_t body_bytes) {
    is_dropping |= !is_confirmed && strchr(kEmptyMessageTypes, type) == nullptr;
    if (!is_dropping || (type == 'E' && has_delayed_error)) send_message(type, body, body_bytes);
  });
  has_delayed_error = false;
}

/// Whether dropping the buffer would lose more than the rows of a failing statement. The client
/// would then blame the wrong statement, or not know which ones are prepared.
bool has_completion_after_body() {
  bool has_body = false;
  bool has_completion = false;
  bool has_error = false;
  visit_messages(buffer.len, [&](char type, const char* /*body*/, size_t /*body_bytes*/) {
    has_body |= strchr(kEmptyMessageTypes, type) == nullptr;
    has_completion |= has_body && strchr(kResultMessageTypes, type) == nullptr;
    has_error |= type == 'E';
  });
  return has_completion && !has_error;
}

/// Returns the field `code` of an ErrorResponse, or an empty string.
const char* get_error_field(const char* body, char code) {
  while (*body != '\0' && *body != code) body += strlen(body) + 1;
  return *body == '\0' ? body : body + 1;
}

bool is_ending_message(char type, const char* body) {
  if (type == 'N') return strcmp(get_error_field(body, PG_DIAG_SOURCE_FUNCTION), "quickdie") == 0;
  return type == 'E' &&
         strcmp(get_error_field(body, PG_DIAG_SEVERITY_NONLOCALIZED), "FATAL") == 0 &&
         (is_committing || is_server_stopping());
}

/// Ends a hold that will never be confirmed, and drops its messages.
void discard_output() {
  send_buffer(/*is_confirmed=*/!is_holding);
  release_output();
}

/// Connection exceptions (class 08), invalid transaction states (25), insufficient resources (53),
/// operator interventions (57) and fatal errors describe the session or the server. With
/// exit_on_error every error is fatal, and waits in the flush that follows it.
bool is_exempt_error(const char* body) {
  const char* sqlstate = get_error_field(body, PG_DIAG_SQLSTATE);
  constexpr const char* kExemptClasses[] = {"08", "25", "53", "57"};
  for (const char* error_class : kExemptClasses) {
    if (strncmp(sqlstate, error_class, 2) == 0) return true;
  }
  return is_error_exempt ||
         (!ExitOnAnyError &&
          strcmp(get_error_field(body, PG_DIAG_SEVERITY_NONLOCALIZED), "ERROR") != 0);
}

/// The server reports an error before it aborts, while it can still hold any lock. It resets
/// MessageContext after the abort and before it reads the next message, and can handle a second
/// error there.
MemoryContextCallback error_callback{.func = [](void*) {
  is_callback_registered = false;
  pq_flush();
}};

void hold_output_for_log(char type) {
  if (is_hold_for_log || !depends_on_log(type) || !can_hold_output()) return;
  if (!is_holding) {
    send_buffer(/*is_confirmed=*/true);
    hold_request = get_message_request();
    is_hold_before_catch_up = false;
  }
  is_holding = true;
  is_hold_for_log = true;
}

/// An error with SQLSTATE 57P03 follows a confirmation that has already failed.
bool must_delay_exempt_error(const char* body) {
  return is_holding && !is_hold_before_catch_up && is_protected() && has_completion_after_body() &&
         strcmp(get_error_field(body, PG_DIAG_SEVERITY_NONLOCALIZED), "ERROR") == 0 &&
         strcmp(get_error_field(body, PG_DIAG_SQLSTATE), "57P03") != 0;
}

void send_delayed_error() {
  TermRequest request = send_term_request();
  // The server delivers each cancel request as two signals.
  HOLD_CANCEL_INTERRUPTS();
  // Only the witness's flush of a new record also covers the log.
  if (is_hold_for_log) request = {.index = PG_UINT64_MAX, .marker_lsn = write_marker_record()};
  const bool has_response = wait_for_term_response(request, kMaxErrorDelayMs);
  RESUME_CANCEL_INTERRUPTS();
  send_buffer(has_response && is_protected());
  release_output();
}

void prepare_error(const char* body) {
  if (is_exempt_error(body)) {
    is_error_exempt = false;
    has_delayed_error = must_delay_exempt_error(body);
    if (!has_delayed_error) return discard_output();
  } else {
    hold_output();
    hold_output_for_log('E');
  }
  if (!is_holding || is_callback_registered) return;
  is_callback_registered = true;
  MemoryContextRegisterResetCallback(MessageContext, &error_callback);
}

/// The server cannot send a notification again, so a timeout ends the session.
void wait_for_notifying_commit() {
  const TimestampTz start_time = GetCurrentTimestamp();
  while (is_session_covered() && !RecoveryInProgress() && has_unconfirmed_commit()) {
    if (TimestampDifferenceExceeds(start_time, GetCurrentTimestamp(),
                                   settings.confirmation_timeout_ms)) {
      ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW),
              errmsg("terminating connection because the witness has not confirmed the commit of "
                     "a notification within walwitness.confirmation_timeout (%d ms)",
                     settings.confirmation_timeout_ms));
    }
    HOLD_CANCEL_INTERRUPTS();
    wait_for_witness_progress();
    RESUME_CANCEL_INTERRUPTS();
    if (!ConfigReloadPending) continue;
    ConfigReloadPending = false;
    ProcessConfigFile(PGC_SIGHUP);
  }
}

/// COPY reads its messages without the reset of MessageContext that ends a confirmation.
void track_copy_input(char type) {
  if (is_reading_copy_input && (type == 'N' || type == 'E')) reset_request_term();
  if (is_reading_copy_input && type == 'N') hold_output();
  if (type == 'G' || type == 'E') is_reading_copy_input = type == 'G';
}

int put_message(char type, const char* body, size_t body_bytes) {
  is_session_ending |= is_ending_message(type, body);
  track_copy_input(type);
  // A commit can give up its wait while this session listens, runs a statement or waits for a lock.
  if (type == 'A') wait_for_notifying_commit();
  if (is_data_output && !is_error_exempt && strchr(kDataMessageTypes, type) != nullptr) {
    if (!is_holding && can_raise_error() && has_unconfirmed_commit()) hold_output();
    hold_output_for_log(type);
  }
  if ((type == 'D' || type == 'd') && !is_hold_for_log && can_raise_error()) confirm_status_row();
  if (type == 'E') {
    prepare_error(body);
  } else if (is_holding && can_raise_error() &&
             (strchr(kReplaceableMessageTypes, type) == nullptr ||
              static_cast<size_t>(buffer.len) + body_bytes >
                  (is_hold_for_log ? kMaxLogBufferBytes : kMaxBufferBytes))) {
    confirm_output();
    // The wait resets the latch. A lock wait that logs a notice would then miss its wakeup.
    SetLatch(MyLatch);
  }
  if (is_holding) {
    buffer_message(type, body, body_bytes);
    return 0;
  }
  send_buffer(/*is_confirmed=*/true);
  return send_message(type, body, body_bytes);
}

int flush_messages() {
  if (can_raise_error()) confirm_output();
  if (!is_holding) send_buffer(/*is_confirmed=*/true);
  if (must_suppress_output()) return 0;
  has_early_completion = false;
  has_unsent_row = false;
  return next_methods->flush();
}

}  // namespace

void install_output_hooks() {
  MemoryContext previous_context = MemoryContextSwitchTo(TopMemoryContext);
  initStringInfo(&buffer);
  MemoryContextSwitchTo(previous_context);
  next_methods = PqCommMethods;
  methods = *next_methods;
  methods.putmessage = put_message;
  methods.flush = flush_messages;
  PqCommMethods = &methods;
}

void hold_output() {
  hold_request = get_message_request();
  if (is_holding || !needs_confirmation()) return;
  send_buffer(/*is_confirmed=*/true);
  is_holding = true;
  is_hold_before_catch_up = !has_caught_up();
}

void hold_result() {
  hold_output();
  is_hold_for_result = is_holding;
}

bool is_result_held() {
  return is_hold_for_result;
}

void confirm_output() {
  if (!is_holding) return;
  if (has_delayed_error) return send_delayed_error();
  const bool was_error_exempt = is_error_exempt;
  is_error_exempt = true;
  if (is_hold_before_catch_up) refuse_during_replay();
  if (is_session_covered()) {
    require_protection();
    if (must_confirm_reads()) confirm_request(hold_request);
    if (is_hold_for_log) confirm_reply_log();
  }
  is_error_exempt = was_error_exempt;
  release_output();
}

bool is_output_held_for_log() {
  return is_hold_for_log;
}

void release_output() {
  is_holding = false;
  is_hold_for_log = false;
  is_hold_for_result = false;
}

void abandon_output() {
  is_session_ending = true;
  discard_output();
}

bool end_copy_input() {
  return std::exchange(is_reading_copy_input, false);
}

void set_commit_output(bool is_in_commit) {
  is_committing = is_in_commit && can_hold_output();
}

void set_data_output(bool shows_data) {
  is_data_output = shows_data;
}

void set_error_exemption(bool is_exempt) {
  is_error_exempt = is_exempt;
}

}  // namespace walwitness::postgres_module
