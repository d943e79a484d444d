#include "postgres_module/interrupts.h"

#include <csignal>

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {
namespace {

struct InterceptedSignal {
  void (*server_handler)(int) = nullptr;
  volatile std::sig_atomic_t is_pending = false;
};

InterceptedSignal cancel_signal;
InterceptedSignal terminate_signal;
volatile std::sig_atomic_t is_deferring = false;
bool are_handlers_installed = false;
TimestampTz deferring_statement_start_time = 0;

InterceptedSignal& get_intercepted_signal(int signal_number) {
  return signal_number == SIGINT ? cancel_signal : terminate_signal;
}

void handle_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  InterceptedSignal& intercepted_signal = get_intercepted_signal(signal_number);
  const bool is_shutdown = signal_number == SIGTERM && information->si_pid == PostmasterPid;
  if (is_deferring && !is_shutdown) {
    intercepted_signal.is_pending = true;
  } else {
    intercepted_signal.server_handler(signal_number);
  }
}

void install_handler(int signal_number) {
  struct sigaction action{};
  sigaction(signal_number, nullptr, &action);
  // A background worker may have no handler; such a signal does not set the flags.
  if (action.sa_handler == SIG_IGN || action.sa_handler == SIG_DFL) return;
  get_intercepted_signal(signal_number).server_handler = action.sa_handler;
  action.sa_sigaction = handle_signal;
  action.sa_flags |= SA_SIGINFO;
  sigaction(signal_number, &action, nullptr);
}

}  // namespace

void defer_interrupts() {
  // Not done at load time: a process forked from the postmaster replaces the inherited handlers.
  if (!are_handlers_installed) {
    install_handler(SIGINT);
    install_handler(SIGTERM);
    are_handlers_installed = true;
  }
  deliver_deferred_cancel();
  deferring_statement_start_time = GetCurrentStatementStartTimestamp();
  is_deferring = true;
  CHECK_FOR_INTERRUPTS();
}

void resume_interrupts() {
  is_deferring = false;
  if (terminate_signal.is_pending) {
    terminate_signal.is_pending = false;
    terminate_signal.server_handler(SIGTERM);
  }
}

void deliver_deferred_cancel() {
  if (!cancel_signal.is_pending || is_deferring) return;
  cancel_signal.is_pending = false;
  if (deferring_statement_start_time == GetCurrentStatementStartTimestamp()) {
    cancel_signal.server_handler(SIGINT);
    CHECK_FOR_INTERRUPTS();
  }
}

}  // namespace walwitness::postgres_module
