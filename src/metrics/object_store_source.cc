#include "metrics/sources.h"
#include "object_store/threaded_store.h"

namespace walwitness {
namespace {

/// These series exist from the start, because Prometheus sees no increase in a new one.
constexpr std::array kExpectedErrors = {
    ErrorCode::kUnavailable,      ErrorCode::kTimeout,         ErrorCode::kOverloaded,
    ErrorCode::kPermissionDenied, ErrorCode::kInvalidArgument, ErrorCode::kNoSpace,
    ErrorCode::kIoError,          ErrorCode::kProtocolError,   ErrorCode::kCorruption};

void add_operation_metrics(MetricWriter& writer, std::string_view operation,
                           OperationCounters counters) {
  const MetricLabels labels = {{"operation", operation}};
  writer.add_counter("object_store_requests_total", "Requests that have ended, also by an error.",
                     counters.completed_count, labels);
  writer.add_counter("object_store_request_seconds_total", "Their duration, with queueing.",
                     std::chrono::duration<double>(counters.total_duration).count(), labels);
  writer.add_counter("object_store_retries_total", "Further attempts inside those requests.",
                     counters.retry_count, labels);
  writer.add_counter("object_store_bytes_total", "Objects stored or read, after compression.",
                     counters.object_bytes, labels);
  writer.add_gauge("object_store_pending_requests", "Requests that are queued or running.",
                   counters.pending_count, labels);
  for (const ErrorCode code : kExpectedErrors) counters.error_counts.try_emplace(code);
  for (const auto& [code, count] : counters.error_counts) {
    writer.add_counter("object_store_errors_total", "Requests that failed after their retries.",
                       count, {labels[0], {"error", get_error_name(code)}});
  }
}

}  // namespace

void add_object_store_metrics(MetricWriter& writer, const ThreadedStore& store,
                              const HostStatus& host) {
  writer.add_gauge("object_store_available", "0 if the last read of the store's marker failed.",
                   host.object_store_error.empty());
  const StoreCounters counters = store.get_counters();
  for (size_t index = 0; index < counters.size(); ++index) {
    add_operation_metrics(writer, kStoreOperationNames[index], counters[index]);
  }
}

}  // namespace walwitness
