#include <sched.h>
#include <ctime>

#include "postgres_module/wal_buffers.h"

namespace walwitness::postgres_module {
namespace {

/// Tests set this to shift the expected address of the pages, which imitates another layout.
constexpr char kLayoutOffsetSetting[] = "walwitness_sender.layout_offset";
/// The pointers that are searched for lie within this many words of the start of XLogCtlData.
constexpr int kSearchedWordCount = 64;

/// The parts of the server's XLogCtlData that a WAL sender reads.
struct WalBuffers {
  LWLockPadded* insert_locks;
  int insert_lock_count;
  uint32 exclusive_lock_mask;
  const char* pages;
};

WalBuffers buffers;

uint64 get_time_us() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return static_cast<uint64>(now.tv_sec * 1'000'000 + now.tv_nsec / 1000);
}

/// The bit that marks an exclusive holder is private, and differs between major versions.
uint32 find_exclusive_lock_mask() {
  LWLock lock;
  LWLockInitialize(&lock, LWTRANCHE_WAL_INSERT);
  const uint32 free_state = pg_atomic_read_u32(&lock.state);
  LWLockAcquire(&lock, LW_EXCLUSIVE);
  const uint32 mask = pg_atomic_read_u32(&lock.state) ^ free_state;
  LWLockRelease(&lock);
  return mask;
}

/// Returns the number of WAL insertion locks from `locks` on, which end at or before `end`.
int count_insert_locks(const LWLockPadded* locks, const char* end) {
  int count = 0;
  while (reinterpret_cast<const char*>(locks + count + 1) <= end &&
         locks[count].lock.tranche == LWTRANCHE_WAL_INSERT) {
    ++count;
  }
  return count;
}

/// Returns the end of the last reserved record. At a page boundary, GetXLogInsertRecPtr() is past
/// the header of a page that may not be initialized.
XLogRecPtr get_reserved_lsn() {
  const XLogRecPtr lsn = GetXLogInsertRecPtr();
  if (XLogSegmentOffset(lsn, wal_segment_size) == SizeOfXLogLongPHD) return lsn - SizeOfXLogLongPHD;
  return lsn % XLOG_BLCKSZ == SizeOfXLogShortPHD ? lsn - SizeOfXLogShortPHD : lsn;
}

}  // namespace

// Uses no field offset. XLogCtlData must have a pointer to an array of WAL insertion locks, and
// another to the next page boundary, from which all buffers fit into the allocation.
bool find_wal_buffers() {
  bool is_found = false;
  const Size control_bytes = XLOGShmemSize();
  char** words = static_cast<char**>(ShmemInitStruct("XLOG Ctl", control_bytes, &is_found));
  const char* begin = reinterpret_cast<const char*>(words);
  const char* max_pages = begin + control_bytes - Size{XLOG_BLCKSZ} * XLOGbuffers;
  buffers = {.exclusive_lock_mask = find_exclusive_lock_mask()};
  for (int index = 0; index < kSearchedWordCount && buffers.insert_lock_count == 0; ++index) {
    const auto address = reinterpret_cast<uintptr_t>(words[index]);
    if (words[index] <= begin || words[index] >= max_pages || address % sizeof(LWLockPadded) != 0) {
      continue;
    }
    buffers.insert_locks = reinterpret_cast<LWLockPadded*>(words[index]);
    buffers.insert_lock_count = count_insert_locks(buffers.insert_locks, max_pages);
  }
  if (!is_found || buffers.insert_lock_count == 0 || buffers.exclusive_lock_mask == 0) return false;
  const char* offset =
      GetConfigOption(kLayoutOffsetSetting, /*missing_ok=*/true, /*restrict_privileged=*/false);
  const uintptr_t pages = TYPEALIGN(XLOG_BLCKSZ, buffers.insert_locks + buffers.insert_lock_count) +
                          (offset != nullptr ? strtoul(offset, nullptr, /*base=*/10) : 0);
  for (int index = 0; index < kSearchedWordCount; ++index) {
    if (reinterpret_cast<uintptr_t>(words[index]) == pages && words[index] <= max_pages) {
      buffers.pages = words[index];
    }
  }
  return buffers.pages != nullptr;
}

// An inserter holds its lock from before the reservation until after the copy.
XLogRecPtr poll_for_inserted_lsn(XLogRecPtr requested_lsn, uint64 timeout_us) {
  const uint64 end_time_us = get_time_us() + timeout_us;
  XLogRecPtr lsn = get_reserved_lsn();
  for (; lsn < requested_lsn; lsn = get_reserved_lsn()) {
    if (get_time_us() > end_time_us) return InvalidXLogRecPtr;
    sched_yield();
  }
  pg_memory_barrier();
  for (int index = 0; index < buffers.insert_lock_count; ++index) {
    pg_atomic_uint32* state = &buffers.insert_locks[index].lock.state;
    while ((pg_atomic_read_u32(state) & buffers.exclusive_lock_mask) != 0) {
      if (get_time_us() > end_time_us) return InvalidXLogRecPtr;
      sched_yield();
    }
  }
  pg_read_barrier();
  return lsn;
}

bool copy_buffered_wal(XLogRecPtr begin_lsn, XLogRecPtr end_lsn, StringInfo output) {
  const uint64 buffer_bytes = uint64{XLOG_BLCKSZ} * XLOGbuffers;
  for (XLogRecPtr lsn = begin_lsn; lsn < end_lsn;) {
    const XLogRecPtr page_lsn = lsn - lsn % XLOG_BLCKSZ;
    const char* page = buffers.pages + page_lsn % buffer_bytes;
    const auto* header = reinterpret_cast<const XLogPageHeaderData*>(page);
    if (header->xlp_magic != XLOG_PAGE_MAGIC || header->xlp_pageaddr != page_lsn) return false;
    const XLogRecPtr part_end_lsn = Min(end_lsn, page_lsn + XLOG_BLCKSZ);
    appendBinaryStringInfo(output, page + (lsn - page_lsn), static_cast<int>(part_end_lsn - lsn));
    lsn = part_end_lsn;
  }
  pg_read_barrier();
  // The server replaces a page only after it has written all of it.
  return GetXLogWriteRecPtr() / XLOG_BLCKSZ <= begin_lsn / XLOG_BLCKSZ;
}

}  // namespace walwitness::postgres_module
