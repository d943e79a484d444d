#include "postgres_control/rejoin/copy_monitor.h"

#include <fstream>

#include "base/check.h"
#include "base/units.h"
#include "postgres_control/node/process_work.h"
#include "postgres_control/rejoin/lock_file.h"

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
      progress_time_ = get_time();
    }
    // pg_rewind prints nothing while it reads the local WAL or lists the local files.
    std::string pid;
    std::ifstream("/proc/thread-self/children") >> pid;
    const ProcessSample sample = pid.empty() ? ProcessSample{} : read_process_sample(pid);
    if (sample.shows_work_since(std::exchange(program_sample_, sample)))
      progress_time_ = get_time();
    options_.on_output(get_last_line(output));
    if (!options_.stall_timeout || get_time() - progress_time_ < *options_.stall_timeout) return {};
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
        client_.run_query(configuration_, source, make_backup_work_query(), kSourceCheckInterval);
    if (answer) {
      answer_time_ = get_time();
      const uint64_t work_count = parse_work_count(*answer);
      if (std::exchange(source_work_count_, work_count) != work_count) progress_time_ = get_time();
    }
    if (answer || get_time() - answer_time_ < options_.source_timeout) return {};
    return make_error(ErrorCode::kTimeout, "the source of the copy has not answered for {}: {}",
                      format_duration(options_.source_timeout), answer.error().message);
  }

  ClusterClient& client_;
  const Configuration configuration_;
  const CopyMonitorOptions options_;
  std::string output_;
  ProcessSample program_sample_;
  uint64_t source_work_count_ = 0;
  TimePoint progress_time_ = get_time();
  TimePoint check_time_ = get_time();
  TimePoint answer_time_ = get_time();
};

}  // namespace

ProcessMonitor make_copy_monitor(ClusterClient& client, Configuration configuration,
                                 CopyMonitorOptions options) {
  return CopyMonitor(client, std::move(configuration), std::move(options));
}

}  // namespace walwitness::postgres
