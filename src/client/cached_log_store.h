#pragma once

#include "replication/log_queue.h"
#include "walwitness/lifetime.h"
#include "walwitness/log_store.h"

namespace walwitness {

/// Forwards to another store, and keeps the newest appended bytes in memory until they are applied.
class CachedLogStore final : public LogStore {
 public:
  /// Takes over the handlers of `log`. `observer` is invoked for every event, after the handlers of
  /// set_handlers, which belong to whoever appends at the time.
  CachedLogStore(LogStore& log, uint64_t max_cache_bytes, Handlers observer);

  const LogQueue& get_cache() const { return cache_; }
  void release_cache(Lsn start_lsn) { cache_.release(start_lsn); }

  void set_handlers(Handlers handlers) override;
  const LogPositions& get_positions() const override { return log_.get_positions(); }
  void append(Bytes data, AppendMarks marks) override;
  void truncate(Lsn end_lsn) override;
  void reset(Lsn start_lsn) override;
  void release(Lsn start_lsn) override { log_.release(start_lsn); }
  void put_metadata(std::string metadata) override { log_.put_metadata(std::move(metadata)); }
  const std::string& get_metadata() const override { return log_.get_metadata(); }
  void flush(Callback<void> on_done) override { log_.flush(lifetime_.guard(std::move(on_done))); }
  void read(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) override {
    log_.read(begin_lsn, max_bytes, lifetime_.guard(std::move(on_done)));
  }

 private:
  template <typename Handler>
  auto create_forwarder(Handler Handlers::* handler);

  LogStore& log_;
  const uint64_t max_cache_bytes_;
  /// Ends at write_lsn.
  LogQueue cache_;
  /// Shared, so that a running handler survives its replacement.
  std::shared_ptr<Handlers> handlers_ = std::make_shared<Handlers>();
  const std::shared_ptr<Handlers> observer_;
  Lifetime lifetime_;
};

/// Discards the bytes after the highest durable record boundary.
void truncate_to_durable_record(LogStore& log);

}  // namespace walwitness
