#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "tests/environment/random.h"

namespace walwitness::simulation {

inline constexpr uint64_t kSectorBytes = 512;
inline constexpr uint64_t kPageBytes = 4096;

/// Fills `target` with the bytes of a file at `offset`.
using ContentGenerator = std::function<void(uint64_t offset, std::span<char> target)>;

/// The content of a file, in the page cache and on the medium. Copies share unchanged pages.
class Inode {
 public:
  Inode() = default;
  /// Creates a durable file that stores no content and cannot be written.
  Inode(uint64_t size, ContentGenerator generator);

  uint64_t get_size() const { return cached_.size; }
  size_t read(uint64_t offset, std::span<char> target) const;
  /// Changes the page cache only.
  void write(uint64_t offset, std::string_view data);
  void extend(uint64_t size) { cached_.size = std::max(cached_.size, size); }

  void sync();
  void sync_range(uint64_t offset, uint64_t size);
  /// Writes each dirty sector back with `probability`, in any of its unsynced versions, and marks
  /// every page clean, as Linux does after a failed fsync. Returns true if the medium then has
  /// some changed sectors and lacks others.
  bool sync_partially(Random& random, double probability);
  /// Replaces the page cache with the content of the medium.
  void drop_cache();

  /// Changes both copies. Requires offset < get_size().
  void flip_bit(uint64_t offset, unsigned bit_index);
  /// Returns the offsets of the pages that have a byte other than zero.
  std::vector<uint64_t> list_written_pages() const;

  /// The offsets of the pages whose reads fail with kIoError until Disk writes them.
  std::set<uint64_t> unreadable_pages;
  /// Every write fails with kIoError.
  bool is_unwritable = false;
  /// Opening the file fails with kIoError.
  bool is_unopenable = false;

 private:
  using Page = std::array<char, kPageBytes>;
  /// nullptr is a page of zeros.
  using PagePointer = std::shared_ptr<const Page>;

  struct Content {
    const Page& get_page(uint64_t index) const;
    void set_page(uint64_t index, PagePointer page);

    std::map<uint64_t, PagePointer> pages;
    uint64_t size = 0;
  };

  ContentGenerator generator_;
  Content cached_;
  Content durable_;
  /// The unsynced versions of each page, oldest first.
  std::map<uint64_t, std::vector<PagePointer>> dirty_pages_;
};

}  // namespace walwitness::simulation
