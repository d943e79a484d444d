#include "postgres/stored_log_reader.h"

#include "walwitness/lifetime.h"

namespace walwitness::postgres {
namespace {

class StoredLogReader final : public StreamReader {
 public:
  StoredLogReader(AdapterStream& stream, Lsn start_lsn) : stream_(stream), next_lsn_(start_lsn) {}

  void set_handlers(Handlers handlers) override { handlers_ = std::move(handlers); }
  Lsn get_next_lsn() const override { return next_lsn_; }
  void report_flush_lsn(Lsn) override {}

  size_t take_log(size_t max_bytes, std::vector<Bytes>& parts) override {
    const uint64_t remaining_bytes = stream_.get_flush_lsn() - next_lsn_;
    if (buffered_.empty() && remaining_bytes > 0 && !is_reading_) start_read();
    const size_t size = std::min({max_bytes, buffered_.size(), remaining_bytes});
    if (size == 0) return 0;
    parts.push_back(buffered_.slice(0, size));
    buffered_.remove_prefix(size);
    next_lsn_ += size;
    return size;
  }

 private:
  void start_read() {
    is_reading_ = true;
    stream_.read_log(next_lsn_, stream_.get_options().read_bytes,
                     lifetime_.guard([this](Result<Bytes> data) {
                       is_reading_ = false;
                       const Handlers handlers = handlers_;
                       if (!data) return handlers.on_closed(data.error());
                       buffered_ = std::move(*data);
                       handlers.on_readable();
                     }));
  }

  AdapterStream& stream_;
  Handlers handlers_;
  Lsn next_lsn_;
  Bytes buffered_;
  bool is_reading_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<StreamReader> create_stored_log_reader(AdapterStream& stream, Lsn start_lsn) {
  return std::make_unique<StoredLogReader>(stream, start_lsn);
}

}  // namespace walwitness::postgres
