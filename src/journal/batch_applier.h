#pragma once

#include "journal/context.h"
#include "journal/io_budget.h"

namespace walwitness::journal {

/// Applies the lanes' durable batches to the catalog, in sequence and a few milliseconds after they
/// were acknowledged.
class BatchApplier {
 public:
  BatchApplier(Context& context, IoBudget& budget);

  void apply_batches();
  /// Runs `task` once the catalog has the batch `sequence`, which may be at once.
  void wait_for_batch(uint64_t sequence, Task task);
  /// Runs the waiting tasks, whose batches will never be applied.
  void handle_failure();

 private:
  void apply_batch(const DurableBatch& batch);

  Context& context_;
  IoBudget& budget_;
  std::multimap<uint64_t, Task> waiters_;
  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace walwitness::journal
