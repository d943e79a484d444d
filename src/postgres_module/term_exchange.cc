#include "postgres_module/term_exchange.h"

#include "postgres/module_protocol.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/polling.h"
#include "postgres_module/roles.h"
#include "postgres_module/term_state.h"
#include "postgres_module/wakeup.h"

namespace walwitness::postgres_module {
namespace {

/// Limits the rate of exchanges with a witness whose term this server does not have.
constexpr long kMismatchDelayUs = 10'000;
/// A request that waited for an earlier response would take up to two round trips. So this many
/// messages are sent at once, and further ones at an interval that bounds the log host's load.
constexpr int kMaxUnpacedCount = 2;
constexpr int kMaxUnansweredCount = 32;
constexpr TimestampTz kMessageIntervalUs = 100;
constexpr int kMaxMessageBytes = 64;

bool is_witness_session = false;
PollingWait event_wait;

void unregister_witness_session(int /*exit_code*/, Datum /*argument*/) {
  pg_atomic_sub_fetch_u32(&get_term_state().witness_session_count, 1);
  count_waking_session(-1);
}

void register_witness_session(TermState& state) {
  const Oid role = GetSessionUserId();
  if (!has_rolreplication(role) || !(is_witness_role(role) || is_superuser_login())) {
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("only the role of %s, with the REPLICATION attribute, may set %s",
                   postgres::kWitnessRoleSetting, postgres::kTermExchangeSetting));
  }
  // The session runs at least one statement a second, and each can be slow.
  constexpr const char* kSessionSettings[][2] = {{"log_statement", "none"},
                                                 {"log_duration", "off"},
                                                 {"log_min_duration_statement", "-1"},
                                                 {"log_min_duration_sample", "-1"},
                                                 {"log_transaction_sample_rate", "0"}};
  for (const auto& [name, value] : kSessionSettings) {
    SetConfigOption(name, value, PGC_SUSET, PGC_S_SESSION);
  }
  count_waking_session(1);
  before_shmem_exit(unregister_witness_session, 0);
  pg_atomic_add_fetch_u32(&state.witness_session_count, 1);
  is_witness_session = true;
}

/// A seal changes the setting, which each process reloads in its own time, and drops the slot.
bool has_term(const char* witness_name) {
  return witness_name != nullptr && is_configured_witness(witness_name) &&
         SearchNamedReplicationSlot(witness_name, /*need_lock=*/true) != nullptr;
}

void confirm_requests(TermState& state, uint64 request_index) {
  raise_atomic_value(&state.confirmed_request_index, request_index);
  wake_confirmed_sessions();
  ConditionVariableBroadcast(&state.confirmation_condition);
}

/// One statement in COPY BOTH mode. It ends in time for a reload of the configuration.
class CopyExchange {
 public:
  CopyExchange(TermState& state, const char* witness_name)
      : state_(state),
        witness_name_(witness_name),
        sent_index_(pg_atomic_read_u64(&state.confirmed_request_index)) {
    initStringInfo(&message_);
  }

  void run() {
    constexpr char kNoColumns[3] = {};
    send_message('W', kNoColumns, sizeof(kNoColumns));
    const TimestampTz end_time =
        TimestampTzPlusMilliseconds(GetCurrentTimestamp(), postgres::kMaxTermExchangeMs);
    while (is_term_current_ && !has_witness_ended_ && !ConfigReloadPending &&
           GetCurrentTimestamp() < end_time) {
      CHECK_FOR_INTERRUPTS();
      event_wait.wait_until([this] { return transfer_messages(); },
                            [&] { sleep_until_event(end_time); });
    }
    send_message('c', nullptr, 0);
    while (!has_witness_ended_) {
      pq_startmsgread();
      read_message(pq_getbyte());
    }
  }

 private:
  /// Returns whether there was any, or one is about to be sent.
  bool transfer_messages() {
    const bool has_received = unanswered_count_ > 0 && try_receive();
    const uint64 request_count = pg_atomic_read_u64(&state_.request_count);
    if (request_count == sent_index_ || unanswered_count_ == kMaxUnansweredCount) {
      return has_received;
    }
    const TimestampTz now = GetCurrentTimestamp();
    if (unanswered_count_ >= kMaxUnpacedCount && labs(now - send_time_) < kMessageIntervalUs) {
      // The server has no shorter sleep than 1 ms.
      if (!has_received) sched_yield();
      return true;
    }
    send_time_ = now;
    sent_index_ = request_count;
    ++unanswered_count_;
    send_message('d', &sent_index_, sizeof(sent_index_));
    return true;
  }

  void sleep_until_event(TimestampTz end_time) {
    ConditionVariablePrepareToSleep(&state_.request_condition);
    if (!transfer_messages() && !try_receive()) {
      ModifyWaitEvent(FeBeWaitSet, FeBeWaitSetSocketPos, WL_SOCKET_READABLE, nullptr);
      WaitEvent event{};
      WaitEventSetWait(FeBeWaitSet,
                       TimestampDifferenceMilliseconds(GetCurrentTimestamp(), end_time), &event, 1,
                       PG_WAIT_EXTENSION);
      if ((event.events & WL_POSTMASTER_DEATH) != 0) proc_exit(1);
      ResetLatch(MyLatch);
    }
    ConditionVariableCancelSleep();
  }

  static void send_message(char type, const void* body, size_t body_bytes) {
    pq_putmessage(type, static_cast<const char*>(body), body_bytes);
    pq_flush();
  }

  bool try_receive() {
    unsigned char type = 0;
    pq_startmsgread();
    const int status = pq_getbyte_if_available(&type);
    if (status == 0) {
      pq_endmsgread();
      return false;
    }
    read_message(status == EOF ? EOF : type);
    return true;
  }

  void read_message(int type) {
    if ((type != 'd' && type != 'c') || pq_getmessage(&message_, kMaxMessageBytes) != 0) {
      whereToSendOutput = DestNone;
      proc_exit(0);
    }
    if (type == 'c') {
      has_witness_ended_ = true;
      return;
    }
    uint64 request_index = 0;
    pq_copymsgbytes(&message_, reinterpret_cast<char*>(&request_index), sizeof(request_index));
    --unanswered_count_;
    is_term_current_ = !ConfigReloadPending && has_term(witness_name_);
    if (is_term_current_) confirm_requests(state_, Min(request_index, sent_index_));
  }

  TermState& state_;
  const char* const witness_name_;
  StringInfoData message_{};
  uint64 sent_index_;
  TimestampTz send_time_ = 0;
  int unanswered_count_ = 0;
  bool is_term_current_ = true;
  bool has_witness_ended_ = false;
};

}  // namespace

bool is_term_exchange(const Node* statement) {
  if (!IsA(statement, VariableSetStmt)) return false;
  const char* name = reinterpret_cast<const VariableSetStmt*>(statement)->name;
  return name != nullptr && strcmp(name, postgres::kTermExchangeSetting) == 0;
}

void run_term_exchange(Node* statement, const char* query_text) {
  TermState& state = get_term_state();
  if (!is_witness_session) register_witness_session(state);
  if (strstr(query_text, postgres::kCopyExchangeComment) == nullptr) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("the log host runs a release before 0.3.0; upgrade it to 0.3.0 first"));
  }
  const char* witness_name = ExtractSetVariableArgs(reinterpret_cast<VariableSetStmt*>(statement));
  if (!has_term(witness_name)) return pg_usleep(kMismatchDelayUs);
  CopyExchange(state, witness_name).run();
}

}  // namespace walwitness::postgres_module
