#pragma once

#include "journal/evictor.h"
#include "journal/payload_encoder.h"
#include "journal/range_reader.h"
#include "journal/segment_pool.h"

namespace walwitness::journal {

/// Copies the live bytes of one mostly dead segment at a time into segments that hold only such
/// copies. The catalog changes once all copies are durable, and the victim is recycled once a
/// manifest record says so; a crash before that loses only the copies.
class Compactor {
 public:
  Compactor(Context& context, SegmentPool& pool, RangeReader& reader, IoBudget& budget,
            LogTable& logs, const Evictor& evictor);

  void run_maintenance();

 private:
  struct Relocation {
    LogId log_id;
    Extent source;
    /// Without a segment if the source is damaged.
    Extent target;
  };
  struct Job {
    SegmentId victim_id = kNoSegment;
    /// What remains to be read.
    std::deque<LogExtent> sources;
    /// Bytes that were read but are not yet in a batch, from the start of sources.front().
    Bytes data;
    std::vector<Relocation> relocations;
    /// Outputs that this job filled.
    std::vector<SegmentId> filled_segment_ids;
    /// Continues with the next maintenance.
    bool is_suspended = false;
  };
  /// The batch that is being assembled for the output segment.
  struct OutputBatch {
    Buffer buffer;
    std::vector<Entry> entries;
    uint64_t payload_bytes = 0;
  };

  /// Returns true if only compaction can keep appends from waiting soon.
  bool is_needed_for_appends() const;
  SegmentId choose_victim();
  void continue_job();
  /// Removes the leading source bytes that are no longer in the victim.
  void skip_dead_sources();
  void read_source();
  void handle_read(const Result<RawRead>& read);
  /// Returns the payload bytes that the batch's next entry can have.
  uint64_t get_entry_capacity() const;
  void add_entry();
  void record_relocation(const Extent& target);
  void write_batch();
  /// Closes the output segment if there is one, and takes the next. Returns false if none is free.
  bool switch_output();
  void finish_job();
  void close_output();

  Context& context_;
  SegmentPool& pool_;
  RangeReader& reader_;
  IoBudget& budget_;
  LogTable& logs_;
  const Evictor& evictor_;
  std::optional<Job> job_;
  SegmentId output_id_ = kNoSegment;
  OutputBatch batch_;
  PayloadEncoder encoder_;
  /// Started after a search that found no victim.
  std::unique_ptr<Timer> search_timer_;
  bool is_search_due_ = false;
};

}  // namespace walwitness::journal
