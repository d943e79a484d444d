#include "postgres_control/rejoin/copy_monitor.h"

#include "base/check.h"
#include "base/units.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kSourceCheckInterval = std::chrono::seconds(2);

std::string get_last_line(std::string_view output) {
  output = output.substr(0, output.find_last_not_of("\r\n") + 1);
  return std::string(output.substr(output.find_last_of("\r\n") + 1));
}

class CopyMonitor {
 public:
  CopyMonitor(ClusterClient& client, Configuration configuration, CopyMonitorOptions options)
      : client_(client), configuration_(std::move(configuration)), options_(std::move(options)) {}

  Status operator()(std::string_view output) {
    RETURN_IF_ERROR(check_output(output));
    if (get_time() - check_time_ < kSourceCheckInterval) return {};
    const Status status = check_source();
    check_time_ = get_time();
    return status;
  }

 private:
  TimePoint get_time() const { return client_.get_loop().get_time(); }

  Status check_output(std::string_view output) {
    if (output != output_) {
      output_ = output;
      output_time_ = get_time();
    }
    options_.on_output(get_last_line(output));
    if (!options_.stall_timeout || get_time() - output_time_ < *options_.stall_timeout) return {};
    return make_error(ErrorCode::kTimeout, "the copy from {} has made no progress for {}",
                      configuration_.primary.name, format_duration(*options_.stall_timeout));
  }

  Status check_source() {
    const Member& source = configuration_.primary;
    const Result<StreamRecord> record = client_.read_stream_record(configuration_.stream);
    if (record && (record->active.primary.name != source.name ||
                   record->active.primary.incarnation != source.incarnation)) {
      return make_error(ErrorCode::kConflict,
                        "the copy holds log that the witness has not confirmed, because {} has "
                        "restarted or is no longer the primary; run this command again",
                        source.name);
    }
    const Result<PqResult> answer =
        client_.run_query(configuration_, source, "SELECT", kSourceCheckInterval);
    if (answer) answer_time_ = get_time();
    if (answer || get_time() - answer_time_ < options_.source_timeout) return {};
    return make_error(ErrorCode::kTimeout, "the source of the copy has not answered for {}: {}",
                      format_duration(options_.source_timeout), answer.error().message);
  }

  ClusterClient& client_;
  const Configuration configuration_;
  const CopyMonitorOptions options_;
  std::string output_;
  TimePoint output_time_ = get_time();
  TimePoint check_time_ = get_time();
  TimePoint answer_time_ = get_time();
};

}  // namespace

ProcessMonitor make_copy_monitor(ClusterClient& client, Configuration configuration,
                                 CopyMonitorOptions options) {
  return CopyMonitor(client, std::move(configuration), std::move(options));
}

}  // namespace walwitness::postgres
